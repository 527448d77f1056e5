//! The connector interface over gRPC on a Unix socket, in both directions.
//!
//! There is no authentication: the permissions of the socket's directory decide who may connect.

use std::convert::Infallible;
use std::io;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use hyper::body::Incoming;
use hyper::client::conn::http2::SendRequest;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tonic::body::Body;
use tonic::codegen::{Service, StdError, http};
use tonic::{Code, Request, Response, Status};

use super::generated::{connector_client::ConnectorClient, connector_server};
use super::{
    CommitRequest, Connector, ConnectorError, DescribeRequest, LoadReply, LoadRequest,
    MAX_MESSAGE_BYTES, OpenGateReply, OpenGateRequest, OpenRequest, PollReply, PollRequest,
    ReplayReply, StepResult, StoreStatus, async_trait, one_line,
};

/// Returns the connector that listens at `path`. It connects anew for each `Open`, since another
/// connector may have replaced one that hangs, and whenever a call finds the connection closed.
pub fn connect(path: impl Into<PathBuf>) -> impl Connector {
    let channel = Channel { path: path.into().into(), connection: Arc::default() };
    let origin = http::Uri::from_static("http://localhost");
    ConnectorClient::with_origin(channel, origin).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

/// Serves `connector` at `path`, in place of any socket that is there. It returns only on an error.
pub async fn serve(connector: Arc<dyn Connector>, path: &Path) -> io::Result<Infallible> {
    if path.metadata().is_ok_and(|it| it.file_type().is_socket()) {
        std::fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    let server = connector_server::ConnectorServer::new(Server(connector))
        .max_decoding_message_size(MAX_MESSAGE_BYTES);
    let mut connections = JoinSet::new();
    loop {
        let (socket, server) = (listener.accept().await?.0, server.clone());
        while connections.try_join_next().is_some() {}
        let service = hyper::service::service_fn(move |request| server.clone().call(request));
        let builder = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
        connections.spawn(builder.serve_connection(TokioIo::new(socket), service));
    }
}

#[derive(Clone)]
struct Channel {
    path: Arc<Path>,
    connection: Arc<Mutex<Option<SendRequest<Body>>>>,
}

impl Channel {
    async fn send(
        &self,
        request: http::Request<Body>,
    ) -> Result<http::Response<Incoming>, StdError> {
        let mut connection = self.connection.lock().await;
        if request.uri().path().ends_with("/Open") {
            *connection = None;
        }
        let mut sender = match connection.clone().filter(|it| !it.is_closed()) {
            Some(sender) => sender,
            None => {
                let socket = TokioIo::new(UnixStream::connect(&self.path).await?);
                let (sender, driver) =
                    hyper::client::conn::http2::handshake(TokioExecutor::new(), socket).await?;
                tokio::spawn(driver);
                connection.insert(sender).clone()
            }
        };
        drop(connection);
        Ok(sender.send_request(request).await?)
    }
}

impl Service<http::Request<Body>> for Channel {
    type Response = http::Response<Incoming>;
    type Error = Status;
    type Future = BoxFuture<'static, Result<Self::Response, Status>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Status>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let channel = self.clone();
        Box::pin(async move {
            let response = channel.send(request).await;
            response.map_err(|e| Status::unavailable(format!("{}: {e}", channel.path.display())))
        })
    }
}

struct Server(Arc<dyn Connector>);

/// Implements each call for the client, and for the server. A call may give a status code a meaning of
/// its own. The server shows a step as soon as it is committed, since a socket has no call for that.
/// `Open` shows the last step again, in case the connector was killed before it had shown that.
macro_rules! calls {
    ($($name:ident($request:ty $(, shows $step:ident)? $(; shows_last $last:ident)?) -> $reply:ty $(, $code:path => $meaning:expr)?;)+) => {
        #[async_trait]
        impl Connector for ConnectorClient<Channel> {$(
            async fn $name(&self, request: $request) -> Result<$reply, ConnectorError> {
                match Self::$name(&mut self.clone(), request).await {
                    Ok(reply) => Ok(reply.into_inner()),
                    $(Err(status) if status.code() == $code => $meaning(status),)?
                    Err(status) => Err(status.into()),
                }
            }
        )+}

        #[async_trait]
        impl connector_server::Connector for Server {$(
            async fn $name(&self, request: Request<$request>) -> Result<Response<$reply>, Status> {
                $(let $step = request.get_ref().$step;)?
                let reply = self.0.$name(request.into_inner()).await?;
                $(self.0.show($step).await?;)?
                $(self.0.show(reply.$last).await?;)?
                Ok(Response::new(reply))
            }
        )+}
    };
}

calls! {
    open(OpenRequest; shows_last step) -> StepResult;
    commit(CommitRequest, shows step) -> StepResult;
    poll(PollRequest) -> PollReply;
    load(LoadRequest) -> LoadReply;
    describe(DescribeRequest) -> StoreStatus, Code::Unimplemented => undescribed;
    replay(CommitRequest, shows step) -> ReplayReply, Code::AlreadyExists => conflict;
    open_gate(OpenGateRequest) -> OpenGateReply;
}

/// What is known of a store whose connector lacks the optional calls.
fn undescribed(_: Status) -> Result<StoreStatus, ConnectorError> {
    Ok(StoreStatus::default())
}

fn conflict(status: Status) -> Result<ReplayReply, ConnectorError> {
    Err(ConnectorError::Conflict(one_line(status.message())))
}
