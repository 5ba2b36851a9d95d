//! What precedes a device's first frame: the PROXY header, the upgrade request and a rejection. Also the
//! WebSocket frames that follow.

use sorrel_net::AccessToken;
use sorrel_net::device::{
    WebSocketDecoder, WebSocketInput, check_upgrade_request, parse_rejection,
};
use sorrel_net::proxy_protocol::parse_proxy_header;

const TOKEN: &str = "AAAAAAAAAAAAAAAAAAAAAA";

/// Parses `input` as each of them.
pub fn run_input(input: &[u8]) {
    if let Ok(Some((header_bytes, address))) = parse_proxy_header(input) {
        // The caller consumes exactly the header, and has consumed its incomplete prefixes.
        let parse_prefix = |length| parse_proxy_header(&input[..length]).ok();
        assert_eq!(
            parse_prefix(header_bytes),
            Some(Some((header_bytes, address)))
        );
    }
    let token: AccessToken = TOKEN.parse().expect("the token is valid");
    if check_upgrade_request(input, &[token]).is_ok() {
        assert!(String::from_utf8_lossy(input).contains(TOKEN));
    }
    // Anyone on the path can forge a rejection, so none may make a device give up.
    assert!(!parse_rejection(input).is_permanent());
    assert_eq!(
        decode_websocket(input, usize::MAX),
        decode_websocket(input, 3)
    );
}

/// Returns the inputs before the first error, and whether there is one.
fn decode_websocket(input: &[u8], read_bytes: usize) -> (Vec<WebSocketInput>, bool) {
    let (mut decoder, mut inputs) = (WebSocketDecoder::default(), Vec::new());
    for mut part in input.chunks(read_bytes) {
        while !part.is_empty() {
            match decoder.decode_next(&mut part) {
                Ok(input) => inputs.extend(input),
                Err(_) => return (inputs, true),
            }
        }
    }
    (inputs, false)
}

/// Returns a valid input of each kind.
pub fn list_seeds() -> Vec<Vec<u8>> {
    let request = format!(
        "GET /v3 HTTP/1.1\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n\
         Sec-WebSocket-Key: a2V5\r\nAuthorization: Bearer {TOKEN}\r\n\r\n"
    );
    let seeds: [&[u8]; 6] = [
        b"\x02\x82maskab\x89\x81maskc\x80\xfe\0\x05maskdefgh\x88\x82mask\x03\xe8",
        request.as_bytes(),
        b"HTTP/1.1 503 Service Unavailable\r\nRetry-After: 2\r\n\r\n",
        b"PROXY TCP4 192.0.2.7 192.0.2.1 5000 443\r\n\x16\x03",
        b"PROXY UNKNOWN\r\n\x16\x03",
        b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\xc0\0\x02\x07\xc0\0\x02\x01\x13\x88\x01\xbb\x16",
    ];
    seeds.map(<[u8]>::to_vec).into()
}
