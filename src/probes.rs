//! The `--http` port of a storage server or a block server, which answers from before its folder is open.

use std::cell::OnceCell;
use std::rc::Rc;

use anyhow::Result;
use baton_http::Response;

/// Gives the server's state, once it has started.
pub type Monitor<T> = Rc<OnceCell<Box<dyn Fn() -> T>>>;

/// `respond` gets each path but `/live`, which only shows that the process runs.
pub async fn serve<T: 'static>(
    address: Option<&str>,
    respond: fn(&str, Option<T>) -> Response,
) -> Result<Monitor<T>> {
    let monitor = Monitor::default();
    if let Some(address) = address {
        let (listener, monitor) =
            (crate::commands::listen("--http", address).await?, monitor.clone());
        baton_host::spawn(baton_http::serve(listener, move |stream, _| {
            let monitor = monitor.clone();
            baton_http::exchange(stream, async move |request| match request.path.as_str() {
                "/live" => Response::text("200 OK", "ok"),
                path => respond(path, monitor.get().map(|state| state())),
            })
        }));
    }
    Ok(monitor)
}
