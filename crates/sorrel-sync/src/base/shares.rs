//! Custody shares: 2-of-n Shamir sharing of the secret that releases a record's cells.
//!
//! A share is a point on a line over the scalar field of Curve25519, at the holder's device ID. One
//! share says nothing about the secret, so the relay's hash check enforces the two-holder rule.

use curve25519_dalek::Scalar;
use serde::{Deserialize, Serialize};

use crate::base::identity::{DeviceId, Identity, Secret};
use crate::base::record::RecordHash;

/// One device's share of a record's secret.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Share {
    pub holder: DeviceId,
    pub value: Secret,
}

/// The line of one record. Only the author can derive it.
pub(crate) struct Dealer {
    secret: Scalar,
    slope: Scalar,
}

impl Dealer {
    pub fn new(author: &Identity, hash: RecordHash) -> Self {
        let derive = |label| Scalar::from_bytes_mod_order(author.derive_secret(label, &hash.0).0);
        Self {
            secret: derive("custody secret"),
            slope: derive("custody slope"),
        }
    }

    pub fn get_secret(&self) -> Secret {
        Secret(self.secret.to_bytes())
    }

    pub fn derive_share(&self, holder: DeviceId) -> Share {
        let value = self.secret + self.slope * get_coordinate(holder);
        Share {
            holder,
            value: Secret(value.to_bytes()),
        }
    }
}

/// Recovers the secret from the shares of two different holders.
pub(crate) fn combine_shares(first: &Share, second: &Share) -> Option<Secret> {
    if first.holder == second.holder {
        return None;
    }
    let [x1, x2] = [first, second].map(|share| get_coordinate(share.holder));
    let [y1, y2] = [first, second].map(|share| Scalar::from_bytes_mod_order(share.value.0));
    Some(Secret(
        ((y1 * x2 - y2 * x1) * (x2 - x1).invert()).to_bytes(),
    ))
}

/// Never zero, where the line's value is the secret itself.
fn get_coordinate(holder: DeviceId) -> Scalar {
    Scalar::from(u128::from_le_bytes(holder.0)) + Scalar::ONE
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::identity::tests::create_identity;

    #[test]
    fn recovers_secret_from_two_holders_and_not_from_one() {
        let dealer = Dealer::new(&create_identity(1), RecordHash([7; 32]));
        let [first, second] = [0, 255].map(|byte| dealer.derive_share(DeviceId([byte; 16])));

        assert_eq!(combine_shares(&first, &second), Some(dealer.get_secret()));
        assert_eq!(combine_shares(&first, &first), None);
        assert_ne!(first.value, dealer.get_secret());

        // Presenting one share under two holder IDs yields another value.
        let relabelled = Share {
            holder: second.holder,
            value: first.value.clone(),
        };
        assert_ne!(
            combine_shares(&first, &relabelled),
            Some(dealer.get_secret())
        );
    }
}
