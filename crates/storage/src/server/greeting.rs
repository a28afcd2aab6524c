//! Opens a connection: checks that it is meant for this folder, and picks its worker.

use std::sync::Arc;
use std::time::Duration;

use baton_host::{TcpStream, until_true};
use baton_model::Levels;
use baton_wire::{Receiver, Secret, Sender, Stranger, WireError};

use super::clients::Client;
use super::connection::Connection;
use super::service::Service;
use crate::history::{Witness, WrongFolder};
use crate::protocol::{BEAT, Greeting, Hello, Opening, Purpose, Refusal, ToServer, protocol};

const HELLO_TIMEOUT: Duration = Duration::from_secs(10);

/// Has a caller prove the secret, and reads its first message.
pub async fn hear_hello(
    (stream, stranger): (TcpStream, Stranger),
    secret: &Secret,
    levels: Levels,
) -> Option<(Sender, Receiver, Hello)> {
    let handshake = async {
        let (sender, mut receiver) = baton_wire::accept(stream, secret, protocol(levels)).await?;
        let hello = receiver.recv::<Hello>().await?;
        Ok::<_, WireError>((sender, receiver, hello))
    };
    let opened = baton_host::timeout(HELLO_TIMEOUT, handshake).await.ok()?;
    opened.map_err(|error| error.is_permanent().then(|| stranger.log_refusal(error))).ok()
}

/// Ends a connection, once its caller has had time to read what it was sent.
pub async fn turn_away(sender: &Sender, mut receiver: Receiver, refusal: Option<Refusal>) {
    refusal.inspect(|&refusal| sender.send(&Greeting::Err(refusal)));
    // The client closes the connection once it has read the message.
    let _ = baton_host::timeout(BEAT, receiver.recv::<ToServer>()).await;
}

/// Greets a client, and serves it on a worker that suits its purpose.
pub async fn accept(service: Arc<Service>, secret: Secret, caller: (TcpStream, Stranger), id: u64) {
    // A program that is too old for the view could not be relied on to read what follows.
    let levels = service.link.levels.since(service.decree().view.level);
    let Some((sender, receiver, hello)) = hear_hello(caller, &secret, levels).await else { return };
    let verdict = match hello {
        Hello::Survey => {
            sender.send(&service.report());
            Err(None)
        }
        Hello::Enter(database, epoch) => {
            if service.record.lock().place.database == Some(database) {
                service.enter(&epoch);
                service.save_apart().await;
                sender.send(&service.report());
            }
            Err(None)
        }
        Hello::Introduce(database, seat, address) => {
            if service.record.lock().place.database == Some(database) {
                service.mirroring.introduce(seat, address);
            }
            sender.send(&service.report());
            Err(None)
        }
        Hello::MadeAt => {
            sender.send(&service.made_at);
            Err(None)
        }
        Hello::Room => {
            sender.send(
                &baton_host::timeout(HELLO_TIMEOUT, service.gauge.read()).await.ok().flatten(),
            );
            Err(None)
        }
        Hello::Dispute(dispute) => {
            service.hear_dispute(&dispute).await;
            sender.send(&service.report());
            Err(None)
        }
        Hello::OpenSlices(..) => Err(Some(Refusal::NotSeated)),
        Hello::Open(opening) => check(&service, opening).await.map(|()| opening).map_err(Some),
    };
    let Opening { purpose, seat, .. } = match verdict {
        Ok(opening) => opening,
        Err(refusal) => return turn_away(&sender, receiver, refusal).await,
    };

    let client = Client::new(id, purpose, sender, service.health.clone(), &service.buffers);
    baton_host::spawn_on(worker_for(purpose, id), move || async move {
        if service.clients.lock().welcome(&client, &service.history) {
            Connection { service: service.clone(), client, levels: receiver.levels, seat }
                .serve(receiver)
                .await;
            service.clients.lock().disconnected(id);
        }
    });
}

async fn check(service: &Arc<Service>, opening: Opening) -> Result<(), Refusal> {
    let Opening { purpose, database, epochs, seat, witness, .. } = opening;
    if service.is_undecided() {
        // Its ID may be about to change, but an older folder must be found out before it is copied.
        let record = service.record.lock().clone();
        let lone_id = record.origin.map(|origin| origin.database).or(record.place.database);
        let is_its_client = lone_id == Some(database) && seat == 0 && !purpose.is_between_mirrors();
        if let Some(witness) =
            witness.filter(|it| is_its_client && !service.history.is_ahead_of(it))
        {
            service.check_witness(&witness);
        }
        return Err(Refusal::NotSeated);
    }
    let is_of_another_epoch = purpose.is_between_mirrors() && epochs != service.link.known().epochs;
    let is_forked = service.record.lock().lineage.is_forked;
    // The others would copy from it, and take its seats for news, before it knows its history.
    let is_unjudged = purpose.is_between_mirrors()
        && service.link.known().is_muted
        && !baton_host::planted!("mirrors-copy-from-an-unjudged-folder");
    // A decree that it was sent could take it past a restart that it has yet to hear of.
    let is_outside = service.link.known().sources.is_some();
    let is_apart = is_of_another_epoch
        || is_unjudged
        || is_outside
        || is_forked
        || service.mirroring.is_displaced();
    let place = service.record.lock().place.clone();
    let is_seated = service.clients.lock().is_seated();
    // Sets that grew from one server under 0.2.0 have no origin, and share their ID.
    let is_in_another_set = service.record.lock().origin.is_none()
        && opening.expected_at.is_some_and(|digest| !service.mirroring.is_at(digest));
    let is_left_behind = opening.folder.is_some_and(|folder| {
        service.check_ins.left_behind(&service.decree()).contains(&folder)
            && !baton_host::planted!("root-believes-a-server-that-it-left-behind")
    });
    // The server then disputes the root, with more to go by than a witness.
    let is_turned_away = |witness: &Witness| {
        !service.holds_all_of(witness)
            && (is_left_behind && !service.history.has_run(witness)
                || opening.folder.is_some_and(|folder| service.is_overruled(folder)))
    };
    if let Some(ours) = place.database.filter(|&ours| ours != database) {
        return Err(refuse_other_id(service, &opening, ours));
    } else if is_apart
        || is_in_another_set
        || place.seat != Some(seat)
        || !place.is_whole && !is_seated
    {
        return Err(Refusal::NotSeated);
    } else if !place.needs_others() && witness.is_some_and(|it| service.history.is_ahead_of(&it)) {
        return Err(WrongFolder::SawOlder.into());
    } else if witness.is_some_and(|it| is_turned_away(&it)) {
        baton_host::rare!("storage-has-left-a-block-server-behind");
        return Err(Refusal::LeftBehind);
    } else if witness.is_some_and(|witness| !service.check_witness(&witness)) {
        baton_host::rare!("storage-wrong-folder");
        return Err(WrongFolder::Older.into());
    }
    opening.folder.inspect(|&folder| service.check_ins.greeted_by(folder));
    if is_left_behind {
        service.save_soon();
    }
    // A node can hear of its admission before this mirror has made its log.
    // A member from before an epoch may have seen what was given up, so it waits to be fenced.
    let is_known = |life| {
        let is_skipped = life <= service.last_skipped_life();
        service.logs.accepted(life).is_some() && !is_skipped || service.decree().view.fences(life)
    };
    if !purpose.life().is_none_or(is_known) {
        service.mirroring.logs.hurry();
    }
    let is_ready = || {
        let is_seated = service.clients.lock().is_seated();
        purpose.is_between_mirrors()
            || is_seated
                && !service.awaits_rise()
                && service.view_after_acceptance().is_none()
                && purpose.life().is_none_or(is_known)
    };
    let ready = baton_host::timeout(BEAT, until_true(&service.changed, is_ready));
    ready.await.map_err(|_| Refusal::NotSeated)
}

/// Either side may still have the ID that the database had before it grew.
fn refuse_other_id(service: &Arc<Service>, opening: &Opening, ours: u64) -> Refusal {
    let (origin, has_one_seat) = {
        let record = service.record.lock();
        (record.origin.clone(), !record.place.needs_others())
    };
    let witness = opening.witness.filter(|_| !opening.purpose.is_between_mirrors());
    let is_from_before_growth = || {
        (opening.first_database, opening.seat) == (Some(ours), 0)
            && opening.witness.is_some_and(|witness| !service.check_witness(&witness))
    };
    let cause = match origin.zip(witness) {
        Some((origin, witness)) if origin.covers(&witness) => return Refusal::Grown(ours),
        Some((origin, witness))
            if has_one_seat
                && origin.database == opening.database
                && !service.check_witness(&witness) =>
        {
            WrongFolder::Older
        }
        _ if has_one_seat && is_from_before_growth() => WrongFolder::Older,
        _ => WrongFolder::OtherDatabase,
    };
    baton_host::rare!("storage-wrong-folder");
    cause.into()
}

/// Commits get half of the workers to themselves, so they never wait while blocks are copied.
fn worker_for(purpose: Purpose, id: u64) -> usize {
    let workers = baton_host::workers();
    let for_commits = workers / 2;
    let spread = |count: usize| (id.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize % count;
    match purpose {
        Purpose::Membership | Purpose::Agreement => 0,
        Purpose::Commits(life) => life.0 as usize % for_commits.max(1),
        Purpose::Bulk(_) | Purpose::Copying | Purpose::Backup | Purpose::CheckIn => {
            for_commits + spread(workers - for_commits)
        }
    }
}
