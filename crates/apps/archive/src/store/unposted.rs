//! The credits that the ledger has signed for and that its books lack, and the webhooks' events that wait
//! for them. Only a ledger behind a connector has any.

use tidewater_protocol::{Digest, MessageId};

use super::{Reader, Store, Table};
use crate::{Entry, Error};

fn deferred_key(webhook: &str, entry: &Entry) -> Vec<u8> {
    Table::Deferred.key((Digest::of(webhook.as_bytes()), entry.position))
}

impl Store {
    /// Stores the ledger's list of unposted credits. Returns whether it has changed.
    pub fn set_unposted(&self, mut unposted: Vec<MessageId>) -> Result<bool, Error> {
        unposted.sort_unstable();
        if unposted == self.reader().unposted()? {
            return Ok(false);
        }
        let mut writer = self.writer();
        writer.put(Table::Unposted.prefix(), unposted);
        writer.commit().map(|()| true)
    }

    /// Records that the cursor of `webhook` passes the unposted `entry` without an event.
    pub fn defer(&self, webhook: &str, entry: &Entry) -> Result<(), Error> {
        let mut writer = self.writer();
        writer.put(deferred_key(webhook, entry), (entry.position, entry.id));
        writer.commit()
    }

    /// Records that the receiver of `webhook` has taken the deferred `entry`.
    pub fn end_deferral(&self, webhook: &str, entry: &Entry) -> Result<(), Error> {
        let mut writer = self.writer();
        writer.remove(deferred_key(webhook, entry));
        writer.commit()
    }
}

impl Reader<'_> {
    /// The unposted credits, in ascending order.
    pub(super) fn unposted(&self) -> Result<Vec<MessageId>, Error> {
        Ok(self.record(Table::Unposted.prefix())?.unwrap_or_default())
    }

    /// The first credit that `webhook` has deferred, and that the books have now.
    pub fn posted_deferral(&self, webhook: &str) -> Result<Option<Entry>, Error> {
        let (unposted, Some(last)) = (self.unposted()?, self.cursor()?.last) else {
            return Ok(None);
        };
        for deferred in self.records(Table::Deferred.key(Digest::of(webhook.as_bytes()))) {
            let (position, id) = deferred?;
            if unposted.binary_search(&id).is_err() {
                return self
                    .entry(position, self.row(position)?, &last.header, &unposted)
                    .map(Some);
            }
        }
        Ok(None)
    }
}
