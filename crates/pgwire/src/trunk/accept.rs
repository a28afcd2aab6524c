//! A node's end of a trunk.

use std::sync::Arc;
use std::time::Duration;

use baton_continuity::PublicKey;
use baton_host::{Keepalive, TcpStream};
use ring::digest::Digest;

use super::{Trunk, is_dead_alone};
use crate::admission::Pass;
use crate::connection::Connection;
use crate::login::Login;

/// What a session's connection has by default. A session's own settings can't apply to what it shares.
const KEEPALIVE: Keepalive = Keepalive {
    idle: Duration::from_secs(15),
    interval: Duration::from_secs(5),
    count: 3,
    user_timeout: None,
};
/// The keepalive sleeps while a reply is unacknowledged, so a trunk also ends once it is ignored for so
/// long. A user timeout would end a frozen proxy's too.
const LONGEST_IGNORED: Duration = Duration::from_secs(30);

/// What a trunk's caller has shown once, for all of its channels.
#[derive(Clone, Copy)]
pub struct Trunked {
    /// It has proved that it holds this.
    pub key: PublicKey,
    pub uses_tls: bool,
    /// The `tls-server-end-point` of its own certificate.
    pub shown: Option<Digest>,
    /// It has level 4. So it takes keepalives as frames, and its cancels are for seats on this node alone.
    pub is_fourth: bool,
}

/// Has each channel of this connection served as a connection is.
pub fn accept(
    socket: TcpStream,
    connection: Connection,
    caller: Trunked,
    pass: Pass,
    login: Arc<Login>,
) {
    let (stream, early) = connection.into_stream();
    let (tls, loans) = (caller.uses_tls.then_some(stream), login.loans.clone());
    let (trunk, intake) = Trunk::new(socket.clone(), (tls, early), loans, None);
    trunk.sends_keepalives.store(caller.is_fourth, std::sync::atomic::Ordering::Relaxed);
    socket.set_keepalive(KEEPALIVE);
    let pass = pass.for_trunk(socket, caller);
    let (standing, limit) = (Arc::downgrade(&pass), login.reception.login_timeout());
    let node = login.clone();
    trunk.mind(move |trunk, ignored| {
        // The proxy can't tell if only this end's packets are lost. Two lost keepalives would be too few to judge by.
        let is_dead = !ignored.is_zero()
            && trunk.socket.has_unacknowledged()
            && is_dead_alone(ignored, node.watchers.time_watched(caller.key));
        !is_dead
            && ignored < LONGEST_IGNORED
            && standing.upgrade().is_some_and(|it| it.time_as_stranger() < limit)
    });
    baton_host::spawn_on(pass.worker, async move || {
        let serve = |channel: TcpStream| {
            if let Some(pass) = pass.admit(&channel) {
                let login = login.clone();
                baton_host::spawn_on(pass.worker(), move || crate::converse(channel, pass, login));
            }
        };
        trunk.run(intake, serve).await;
    });
}
