//! Notifications in their system tree.
//!
//! One transaction's are encoded together, and cut into pieces that each fit in a leaf. A piece's key
//! is its life (4 bytes), the transaction's serial number there (8) and its own number (4). Its value
//! starts with its *floor* (8): the life's lowest serial number that had not ended when this one was
//! given out. All are big-endian. The rest is encrypted. Whatever lies below the floor of a row has committed before it, if
//! at all. So a reader goes back from each life's end, and stops at the floor of a row that it has had.
//!
//! Old rows are removed outside any transaction, after a mark has been raised to their timestamps.

use std::ops::Bound;
use std::sync::Arc;

use baton_host::{planted, rare};
use baton_model::{LifeId, Timestamp};
use baton_tree::Lost;
use futures::future::try_join_all;
use serde::de::DeserializeOwned;

use super::cipher::{Cipher, FRAME_BYTES};
use super::{Notification, Placed, Position};
use crate::database::NodeState;
use crate::database::system::NOTIFICATIONS;
use crate::row::cell::Settled;
use crate::row::fit::max_inline;
use crate::{
    Direction, Entry, Error, Isolation, Result, Scan, Sight, Statement, Transaction,
    encode_loaded_row,
};

/// The key of the mark. It lies before those of the first life.
const TRIMMED: &[u8] = &[0];
const FIRST_LIFE: LifeId = LifeId(1);
/// A reader keeps this much of the newest rows that it lists for each member, and fetches the others again
/// in their turn. The newest lie in a leaf that its writer keeps taking back.
const KEPT_BYTES: usize = 64 << 10;

fn key(life: LifeId, serial: u64, piece: u32) -> Vec<u8> {
    [&life.0.to_be_bytes()[..], &serial.to_be_bytes(), &piece.to_be_bytes()].concat()
}

struct Piece {
    life: LifeId,
    serial: u64,
    number: u32,
    floor: u64,
    committed: Timestamp,
    bytes: Vec<u8>,
}

impl Piece {
    fn of(Entry { key, value, committed }: Entry<'_>) -> Result<Self> {
        let parse = || {
            let ((life, rest), (floor, bytes)) =
                (key.split_first_chunk()?, value.split_first_chunk()?);
            Some(Self {
                life: LifeId(u32::from_be_bytes(*life)),
                serial: u64::from_be_bytes(*rest.first_chunk()?),
                number: u32::from_be_bytes(*rest.last_chunk()?),
                floor: u64::from_be_bytes(*floor),
                committed: committed?,
                bytes: bytes.to_vec(),
            })
        };
        parse().ok_or_else(|| Error::malformed("notification"))
    }
}

fn scan(statement: &Statement, from: Vec<u8>, to: Vec<u8>, direction: Direction) -> Scan {
    let (from, to) = (Bound::Included(from), Bound::Excluded(to));
    statement.scan(NOTIFICATIONS, from, to, direction, Sight::Snapshot)
}

pub(super) async fn write(
    transaction: &Transaction,
    serial: u64,
    floor: u64,
    notifications: &[&Notification],
) -> Result<()> {
    let (node, mut encoded) = (transaction.node(), Vec::new());
    notifications.iter().for_each(|it| baton_wire::encode(it, &mut encoded));
    let room = max_inline(node.forest().limits()) - size_of_val(&floor);
    let cipher = Cipher::is_due(node.life.view().level).then(|| node.cipher_of_notifications());
    let mut numbers = 0..;
    for text in encoded.chunks(FRAME_BYTES) {
        let frame = cipher.map(|it| it.encrypt(node.unique_number(), text));
        for (bytes, number) in frame.as_deref().unwrap_or(text).chunks(room).zip(&mut numbers) {
            let value = [&floor.to_be_bytes(), bytes].concat();
            transaction.put(NOTIFICATIONS, &key(node.id, serial, number), &value).await?;
        }
    }
    Ok(())
}

/// One transaction's notifications, which have been found but not read.
struct Batch {
    life: LifeId,
    serial: u64,
    committed: Timestamp,
    pieces: u32,
    /// The last of the pieces, in falling order.
    kept: Vec<Vec<u8>>,
}

impl Batch {
    /// It holds little more than one notification at a time.
    async fn read(self, statement: &Statement, take: &mut impl AsyncFnMut(Placed)) -> Result<()> {
        let Self { life, serial, committed, pieces, mut kept } = self;
        let unkept = pieces - kept.len() as u32;
        let (from, to) = (key(life, serial, 0), key(life, serial, unkept));
        let mut rows = scan(statement, from, to, Direction::Forward);
        let (mut encoded, mut index) = (Vec::new(), 0);
        let (mut frame, mut is_encrypted) = (Vec::new(), false);
        let cipher = statement.transaction().node().cipher_of_notifications();
        for number in 0..pieces {
            let bytes = if number < unkept {
                let piece = rows.next().await?.map(Piece::of).transpose()?;
                piece.filter(|piece| piece.number == number).map(|piece| piece.bytes)
            } else {
                kept.pop()
            };
            // A piece may have been trimmed since it was listed.
            let bytes = bytes.ok_or(Error::SnapshotTooOld)?;
            is_encrypted |= number == 0 && Cipher::has_encrypted(&bytes);
            if is_encrypted { &mut frame } else { &mut encoded }.extend(bytes);
            if let Some(text) = cipher.decrypt(&frame)? {
                encoded.extend_from_slice(&text);
                frame.clear();
            }
            let mut rest = &encoded[..];
            while let Some(notification) = take_first(&mut rest)? {
                take((Position { committed, index }, Arc::new(notification))).await;
                index += 1;
                statement.transaction().connection().pace().await?;
            }
            encoded.drain(..encoded.len() - rest.len());
        }
        if encoded.is_empty() && frame.is_empty() {
            Ok(())
        } else {
            Err(Error::malformed("notification"))
        }
    }
}

/// `None` if it goes on in the next piece.
pub(super) fn take_first<T: DeserializeOwned>(encoded: &mut &[u8]) -> Result<Option<T>> {
    match postcard::take_from_bytes(encoded) {
        Ok((first, rest)) => {
            *encoded = rest;
            Ok(Some(first))
        }
        Err(postcard::Error::DeserializeUnexpectedEnd) => Ok(None),
        Err(_) => Err(Error::malformed("notification")),
    }
}

/// Gives `take`, in order, those that the statement's snapshot shows and that committed `after` a time. They
/// are durable. It fails with [`Error::SnapshotTooOld`] unless it can tell which those are.
pub(super) async fn read(
    statement: &Statement,
    after: Timestamp,
    mut take: impl AsyncFnMut(Placed),
) -> Result<()> {
    let (connection, node) = (statement.transaction().connection(), statement.transaction().node());
    statement.snapshot().await?;
    // Each member has the last leaf of its own rows, so all are asked at once.
    let mut borders =
        Vec::from_iter(node.life.view().lives().chain([FIRST_LIFE, LifeId(u32::MAX)]));
    borders.sort_unstable();
    borders.dedup();
    let parts = borders.windows(2).map(|lives| list(statement, lives[0], lives[1], after));
    let mut batches = Vec::from_iter(try_join_all(parts).await?.into_iter().flatten().rev());
    if node.trimmed_up_to().await? > after && !planted!("notifications-trimmed-unnoticed") {
        rare!("notifications: a listener is behind the trimming");
        return Err(Error::SnapshotTooOld);
    }
    if !planted!("notifications-before-durable") {
        connection.confirm().await?;
    }
    if !planted!("notifications-in-order-of-keys") {
        batches.sort_by_key(|batch| batch.committed);
    }
    for batch in batches {
        batch.read(statement, &mut take).await?;
    }
    Ok(())
}

/// The new batches of the lives from `first` up to `end`, in falling order of their keys.
async fn list(
    statement: &Statement,
    first: LifeId,
    end: LifeId,
    after: Timestamp,
) -> Result<Vec<Batch>> {
    let before = |end| scan(statement, key(first, 0, 0), key(end, 0, 0), Direction::Backward);
    let (mut rows, mut new, mut bytes, mut stop) = (before(end), Vec::<Batch>::new(), 0, None);
    while let Some(piece) = rows.next().await?.map(Piece::of).transpose()? {
        let (life, serial) = (piece.life, piece.serial);
        stop = stop.filter(|(known, _)| *known == life);
        if piece.committed > after {
            if new.last().is_none_or(|batch| (batch.life, batch.serial) != (life, serial)) {
                let (committed, pieces) = (piece.committed, piece.number + 1);
                new.push(Batch { life, serial, committed, pieces, kept: Vec::new() });
            }
            bytes += piece.bytes.len();
            if let Some(batch) = new.last_mut().filter(|_| bytes <= KEPT_BYTES) {
                batch.kept.push(piece.bytes);
            }
            continue;
        }
        let floor =
            if planted!("notifications-overtaken-are-skipped") { serial } else { piece.floor };
        stop = stop.max(Some((life, floor)));
        if stop >= Some((life, serial)) {
            if life == first {
                break;
            }
            rows = before(life);
        }
    }
    for of_life in new.chunk_by(|a, b| a.life == b.life) {
        require_exact_times(statement, of_life, after).await?;
    }
    Ok(new)
}

/// A commit whose time has been forgotten shows a later one, and so may pass for new. By rule 21, a
/// reader as of `after` is refused if any of these rows could be such a one.
async fn require_exact_times(
    statement: &Statement,
    falling: &[Batch],
    after: Timestamp,
) -> Result<()> {
    let (last, first) = (&falling[0], &falling[falling.len() - 1]);
    let database = statement.transaction().connection().database();
    let earlier = database.connect().begin(Isolation::RepeatableRead);
    earlier.read_as_of(after);
    let (from, to) = (key(first.life, first.serial, 0), key(last.life, last.serial + 1, 0));
    let mut rows = scan(&earlier.statement(), from, to, Direction::Forward);
    while rows.next().await?.is_some() {}
    Ok(())
}

fn parse_mark(cell: Option<&[u8]>) -> Result<Timestamp> {
    let Some(cell) = cell else { return Ok(Timestamp(0)) };
    let bytes = Settled::of(cell).and_then(|row| cell[row.value].try_into().ok());
    bytes.map(|it| Timestamp(u64::from_be_bytes(it))).ok_or_else(|| Error::malformed("mark"))
}

impl NodeState {
    fn cipher_of_notifications(&self) -> &Cipher {
        self.notifications.cipher.get_or_init(|| Cipher::of(&self.life))
    }

    async fn trimmed_up_to(&self) -> Result<Timestamp> {
        parse_mark(self.forest().read(NOTIFICATIONS, TRIMMED).await?.get(TRIMMED))
    }

    async fn raise_trimmed(&self, to: Timestamp) -> Result<()> {
        let mut cell = Vec::new();
        encode_loaded_row(&to.0.to_be_bytes(), &mut cell);
        loop {
            let mut leaf = self.forest().write(NOTIFICATIONS, TRIMMED).await?;
            if parse_mark(leaf.get(TRIMMED))? >= to || leaf.put(TRIMMED, &cell).is_ok() {
                return Ok(());
            }
            drop(leaf);
            self.forest()
                .for_need(crate::Need::Vital)
                .make_room(NOTIFICATIONS, TRIMMED, cell.len())
                .await?;
        }
    }

    /// Gives up the rows in `lost` blocks. They count as trimmed, so a listener that has not read up
    /// to now is told that it has missed some.
    pub(crate) async fn drop_lost_notifications(&self, lost: &Lost) -> Result<()> {
        if self.forest().has_any(NOTIFICATIONS, lost).await? {
            let outline = self.forest().outline(NOTIFICATIONS, lost).await?;
            // That search is long. A time from before it might lower the mark.
            let (now, mut cell) = (self.pipeline.snapshot().await?.0, Vec::new());
            encode_loaded_row(&now.0.to_be_bytes(), &mut cell);
            self.forest().rebuild(NOTIFICATIONS, outline, lost, (TRIMMED, &cell)).await?;
        }
        Ok(())
    }

    /// Removes the rows that a release before encryption has left, whichever life's they are.
    pub(crate) async fn trim_clear_notifications(self: &Arc<Self>) -> Result<()> {
        let (statement, logged) = (self.own_statement(), baton_cache::Tally::default());
        let (first, end) = (key(FIRST_LIFE, 0, 0), key(LifeId(u32::MAX), 0, 0));
        let (mut rows, mut clear) = (scan(&statement, first, end, Direction::Forward), None);
        while let Some(row) = rows.next().await? {
            let Piece { life, serial, number, committed, bytes, .. } = Piece::of(row)?;
            // Only a first piece tells, and a trimming that was cut short leaves only later ones.
            if clear.is_none_or(|(batch, _)| batch != (life, serial)) {
                let is_clear = number > 0 || !Cipher::has_encrypted(&bytes);
                clear = Some(((life, serial), is_clear));
            }
            if clear.is_some_and(|(_, is_clear)| is_clear) {
                self.raise_trimmed(committed).await?;
                self.cache.pace(&logged, row.key.len()).await?;
                self.forest().remove(NOTIFICATIONS, row.key).await?;
            }
            statement.transaction().connection().pace().await?;
        }
        Ok(())
    }

    /// Removes this life's rows that had committed by `due`. The oldest member takes the dead lives'
    /// too. Says whether any of theirs are left.
    pub(super) async fn trim_notifications(self: &Arc<Self>, due: Timestamp) -> Result<bool> {
        let (view, statement) = (self.life.view(), self.own_statement());
        let next = |life: LifeId| LifeId(life.0 + 1);
        let (first, end) = match view.lives().next() == Some(self.id) {
            true => (FIRST_LIFE, LifeId(u32::MAX)),
            false => (self.id, next(self.id)),
        };
        let from = |life| scan(&statement, key(life, 0, 0), key(end, 0, 0), Direction::Forward);
        let (mut rows, mut is_marked, mut are_any_left) = (from(first), false, false);
        let logged = baton_cache::Tally::default();
        while let Some(row) = rows.next().await? {
            let Piece { life, committed, .. } = Piece::of(row)?;
            if life != self.id && !view.fences(life) {
                rows = from(next(life));
            } else if committed > due {
                are_any_left = true;
            } else {
                if !std::mem::replace(&mut is_marked, true) {
                    self.raise_trimmed(due).await?;
                }
                self.cache.pace(&logged, row.key.len()).await?;
                self.forest().remove(NOTIFICATIONS, row.key).await?;
                statement.transaction().connection().pace().await?;
            }
        }
        Ok(are_any_left)
    }
}
