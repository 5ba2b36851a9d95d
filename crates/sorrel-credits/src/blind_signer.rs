//! The RSA private operation of RFC 9474, section 4.3, in AWS-LC.
//!
//! Anyone can time the issuer on inputs of their choice. AWS-LC's operation takes constant time and is
//! blinded, which that of the `rsa` crate does not promise (RUSTSEC-2023-0071). `aws-lc-rs` offers it
//! only with padding, so this calls the C interface.

#![allow(unsafe_code, reason = "it wraps three C functions")]

use std::ptr::NonNull;

use aws_lc_sys::{RSA, RSA_NO_PADDING, RSA_free, RSA_private_key_from_bytes, RSA_sign_raw};

use crate::RESPONSE_BYTES;

/// One private key.
pub(crate) struct BlindSigner(NonNull<RSA>);

// SAFETY: `rsa.h` permits concurrent operations on a key that no call changes, and any thread to free it.
unsafe impl Send for BlindSigner {}
// SAFETY: As above.
unsafe impl Sync for BlindSigner {}

impl BlindSigner {
    /// Parses a PKCS #1 `RSAPrivateKey`.
    pub fn from_der(der: &[u8]) -> Option<Self> {
        // SAFETY: The function reads `der.len()` bytes, and returns null or a key that the caller owns.
        NonNull::new(unsafe { RSA_private_key_from_bytes(der.as_ptr(), der.len()) }).map(Self)
    }

    /// Returns `None` unless `message` has the length of the modulus, and is less than it.
    pub fn sign_message(&self, message: &[u8]) -> Option<[u8; RESPONSE_BYTES]> {
        let (mut signature, mut signature_bytes) = ([0; RESPONSE_BYTES], 0);
        // SAFETY: The key is live, and each buffer is passed with its length.
        let result = unsafe {
            RSA_sign_raw(
                self.0.as_ptr(),
                &raw mut signature_bytes,
                signature.as_mut_ptr(),
                signature.len(),
                message.as_ptr(),
                message.len(),
                RSA_NO_PADDING,
            )
        };
        (result == 1 && signature_bytes == RESPONSE_BYTES).then_some(signature)
    }
}

impl Drop for BlindSigner {
    fn drop(&mut self) {
        // SAFETY: This value owns the key.
        unsafe { RSA_free(self.0.as_ptr()) }
    }
}
