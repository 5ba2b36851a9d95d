//! Which URLs a device accepts in place of its own.

use sorrel_net::RelayUrl;
use sorrel_wire::signature::SigningKey;

fn derive_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

/// Returns a URL of an earlier release, whose root is the key of seed 0.
fn build_url_without_chain() -> RelayUrl {
    let key = "A".repeat(43);
    let text = format!("sorrel1://relay.example:443/{key}/{key}/AwMDAwMDAwMDAwMDAwMDAw");
    RelayUrl {
        verifying_key: derive_key(0).get_verifying_key(),
        ..text.parse().unwrap()
    }
}

/// Returns the URL after a rotation to the root `seed`, as a device parses it.
fn rotate_keys(url: &RelayUrl, previous_seed: Option<u8>, seed: u8) -> RelayUrl {
    let mut url = url.clone();
    url.trust_anchor.0 = [seed; 32];
    url.verifying_key = derive_key(100 + seed).get_verifying_key();
    url.sign_keys(previous_seed.map(derive_key).as_ref(), &derive_key(seed));
    assert_eq!(url.to_string().parse(), Ok(url.clone()));
    url
}

#[test]
fn accepts_each_later_url_and_no_earlier_one() {
    let old_url = build_url_without_chain();
    for (first_url, first_seed) in [(rotate_keys(&old_url, None, 1), 1), (old_url, 0)] {
        let second_url = rotate_keys(&first_url, Some(first_seed), 2);
        let third_url = rotate_keys(&second_url, Some(2), 3);
        let urls = [first_url, second_url, third_url];
        for (index, url) in urls.iter().enumerate() {
            assert_eq!(url.get_identity_key(), urls[0].get_identity_key());
            for (other_index, other_url) in urls.iter().enumerate() {
                let expected = (other_index >= index).then(|| other_url.clone());
                assert_eq!(url.accept_replacement(other_url), expected);
            }
        }
    }
}

#[test]
fn refuses_keys_that_the_current_root_has_not_signed() {
    let first_url = rotate_keys(&build_url_without_chain(), None, 1);
    let url = rotate_keys(&first_url, Some(1), 2);
    let next_url = rotate_keys(&url, Some(2), 3);
    let (mut other_anchor_url, mut other_key_url) = (next_url.clone(), next_url);
    other_anchor_url.trust_anchor.0[0] ^= 1;
    other_key_url.verifying_key = derive_key(9).get_verifying_key();
    for (name, other_url) in [
        ("another relay", rotate_keys(&first_url, None, 9)),
        ("the replaced root", rotate_keys(&first_url, Some(1), 9)),
        ("the signing key", rotate_keys(&url, Some(102), 9)),
        ("another anchor", other_anchor_url),
        ("another verifying key", other_key_url),
    ] {
        assert_eq!(url.accept_replacement(&other_url), None, "{name}");
    }
}

#[test]
fn keeps_the_root_while_the_verifying_key_stays() {
    let url = rotate_keys(&build_url_without_chain(), None, 1);
    let mut other_url = url.clone();
    other_url.sign_keys(None, &derive_key(9));
    assert_eq!(url.accept_replacement(&other_url), Some(url));
}

#[test]
fn adopts_a_chain_that_its_verifying_key_has_signed_and_then_refuses_that_key() {
    let short_url = build_url_without_chain();
    let mut url = short_url.clone();
    url.sign_keys(Some(&derive_key(0)), &derive_key(1));

    assert_eq!(short_url.accept_replacement(&url), Some(url.clone()));
    assert_eq!(url.accept_replacement(&short_url), Some(url.clone()));
    assert_eq!(
        url.accept_replacement(&rotate_keys(&short_url, Some(0), 9)),
        None
    );
}
