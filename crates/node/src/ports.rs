//! Listening, with errors that name the flag to change.

use baton_host::TcpListener;

use crate::StartError;

/// Fills in the port of `address` if it is 0. `flag` names the address in an error.
pub(crate) async fn listen(
    flag: &'static str,
    address: &mut String,
) -> Result<TcpListener, StartError> {
    let failed = |cause| StartError::Listen { flag, address: address.clone(), cause };
    let listener = baton_host::listen_any(address).await.map_err(failed)?;
    if address.ends_with(":0") {
        *address = listener.local_addr().to_string();
    }
    Ok(listener)
}
