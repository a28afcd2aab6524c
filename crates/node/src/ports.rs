//! Listening, with errors that name the flag to change.

use std::time::Duration;

use baton_host::{TcpListener, TcpStream};

use crate::StartError;

/// The wait after a failed accept, which mostly means that the process is out of files.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Fills in the port of `address` if it is 0. `flag` names the address in an error.
pub(crate) async fn listen(
    flag: &'static str,
    address: &mut String,
) -> Result<TcpListener, StartError> {
    let failed = |cause| StartError::Listen { flag, address: address.clone(), cause };
    let wanted = baton_host::resolve(address).await.map_err(failed)?[0];
    let listener = baton_host::listen(wanted).map_err(failed)?;
    if wanted.port() == 0 {
        *address = listener.local_addr().to_string();
    }
    Ok(listener)
}

pub(crate) async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; raise `ulimit -n` if it is low");
                baton_host::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}
