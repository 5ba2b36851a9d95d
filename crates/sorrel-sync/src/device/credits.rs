//! The calls with which a driver supplies credit tokens.

use sorrel_wire::credit::{CreditTerms, CreditToken};

use super::Device;
use crate::base::error::DeviceError;
use crate::base::storage::Storage;

impl<S: Storage> Device<S> {
    /// Returns the gateway's terms, if it requires credits and the device has few tokens left.
    pub fn find_credit_demand(&self) -> Option<&CreditTerms> {
        let terms = &self.context.session.get_credit()?.terms;
        self.components.wallet.is_low(terms).then_some(terms)
    }

    /// Says whether tokens are about to arrive. Meanwhile a copy that lacks credit waits, and is not
    /// refused.
    pub fn set_refilling(&mut self, is_refilling: bool) {
        self.context.is_refilling = is_refilling;
    }

    /// Stores tokens of the issuer key `key_epoch`. The next commit retries the refused copies.
    pub fn add_credit_tokens(
        &mut self,
        key_epoch: u16,
        tokens: &[CreditToken],
    ) -> Result<(), DeviceError> {
        self.transact(|components, _| {
            components.wallet.add_tokens(key_epoch, tokens);
            Ok(())
        })
    }
}
