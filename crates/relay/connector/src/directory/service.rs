//! The `Directory` service of `directory.proto`, which every replica, agent and validator offers.

use tidewater_net::async_trait;
use tidewater_protocol::{AddressRecord, Decode, Encode, VerifyingKey};
use tonic::{Request, Response, Status};

use super::book::AddressBook;
use crate::pb::directory_server::{Directory, DirectoryServer};
use crate::pb::{AnnounceReply, AnnounceRequest, RecordsReply, RecordsRequest};

/// The bound on a request, which fits the longest record.
const MAX_REQUEST_BYTES: usize = 512;

/// Takes and serves the records of an [`AddressBook`].
pub struct DirectoryService<F> {
    book: AddressBook,
    is_node: F,
}

impl AddressBook {
    /// The service for this book. It keeps the records of those keys for which `is_node` holds.
    pub fn service<F>(&self, is_node: F) -> DirectoryServer<DirectoryService<F>>
    where
        F: Fn(&VerifyingKey) -> bool + Send + Sync + 'static,
    {
        DirectoryServer::new(DirectoryService { book: self.clone(), is_node })
            .max_decoding_message_size(MAX_REQUEST_BYTES)
    }
}

#[async_trait]
impl<F: Fn(&VerifyingKey) -> bool + Send + Sync + 'static> Directory for DirectoryService<F> {
    async fn announce(
        &self,
        request: Request<AnnounceRequest>,
    ) -> Result<Response<AnnounceReply>, Status> {
        let record = AddressRecord::from_bytes(request.into_inner().record);
        let record = record.map_err(|error| Status::invalid_argument(error.to_string()))?;
        // Rule 5.14: only a node's key has a record, which bounds their number.
        if !(self.is_node)(&record.key) {
            return Err(Status::permission_denied(format!("{} is no node's key here", record.key)));
        }
        let is_new = self.book.take(record).await;
        // Rule 5.15: the records of keys that have left are dropped.
        if is_new.map_err(|why| Status::failed_precondition(why.to_string()))? {
            let mut left = Vec::from_iter(self.book.0.records.lock().iter().map(|it| it.key));
            left.retain(|it| !(self.is_node)(it));
            self.book.0.records.lock().retain(|it| !left.contains(it));
        }
        Ok(Response::new(AnnounceReply {}))
    }

    async fn records(&self, _: Request<RecordsRequest>) -> Result<Response<RecordsReply>, Status> {
        let records = self.book.0.records.lock().iter().map(Encode::to_bytes).collect();
        Ok(Response::new(RecordsReply { records }))
    }
}
