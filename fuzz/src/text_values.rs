//! The values that people paste: relay URLs, link codes, device IDs, cursors and certificates.

use std::fmt::{Debug, Display};
use std::str::FromStr;
use std::time::SystemTime;

use sorrel_net::{AccessToken, CertificateAuthority, Credentials, RelayUrl, Role};
use sorrel_sync::{
    Cursor, Device, DeviceConfig, DeviceId, LinkCode, MemoryStorage, RuntimeConfig, Timestamp,
};
use sorrel_wire::signature::SigningKey;

/// Parses `input` as each type. What parses must print as text that parses to the same value.
pub fn run_input(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    check_round_trip::<RelayUrl>(&text);
    check_round_trip::<AccessToken>(&text);
    check_round_trip::<LinkCode>(&text);
    check_round_trip::<DeviceId>(&text);
    check_round_trip::<Cursor>(&text);
    if let Ok(credentials) = Credentials::from_pem(&text) {
        let copy = Credentials::from_pem(&credentials.to_pem()).expect("the PEM parses");
        assert_eq!(copy.get_role(), credentials.get_role());
    }
    CertificateAuthority::from_pem(&text).ok();
}

/// Returns one value of each type.
pub fn list_seeds() -> Vec<Vec<u8>> {
    let runtime = RuntimeConfig::new(SigningKey::from_seed(&[5; 32]).get_verifying_key(), [0; 32]);
    let now = Timestamp::from_system_time(SystemTime::UNIX_EPOCH);
    let device = Device::link(
        MemoryStorage::default(),
        DeviceConfig::default(),
        runtime,
        now,
    );
    let device = device.expect("a device is created");
    let authority = CertificateAuthority::generate().expect("a key is generated");
    let credentials = authority.issue_credentials(Role::Gateway);
    let (key, token) = ("A".repeat(43), "A".repeat(22));
    let seeds = [
        format!("sorrel1://relay.example:443,[2001:db8::1]:8443,192.0.2.1:1/{key}/{key}/{token}"),
        device
            .get_link_code()
            .expect("the device is in no group")
            .to_string(),
        device.get_device_id().to_string(),
        Cursor::default().to_string(),
        authority.to_pem(),
        credentials.expect("a certificate is issued").to_pem(),
    ];
    assert!(seeds[0].parse::<RelayUrl>().is_ok());
    seeds.map(String::into_bytes).into()
}

fn check_round_trip<T: FromStr<Err: Debug> + Display>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        let printed = value.to_string();
        let copy: T = printed.parse().expect("the printed value parses");
        assert_eq!(copy.to_string(), printed);
    }
}
