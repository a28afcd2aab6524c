//! A session's state as its proxy keeps it: a map, of which each note carries the changes.
//!
//! Changes are found by looking at the state, whatever made them. A new part of the state needs a
//! first byte for its keys, and its lines in [`Noted::changes`] and [`restore`]. One that can't follow
//! its session belongs with `Standing::is_tied` instead.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use baton_catalog::{Directory, Role};
use baton_continuity::{Blob, Entry, MAX_STATE_BYTES};
use baton_model::{HashMap, Level};
use baton_transactions::Subscription;
use baton_values::{Result, sql_error};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::environment::Environment;
use crate::runner::{Kept, Outcome, Stop};
use crate::settings::Settings;

const SETTINGS: u8 = b's';
/// From level 4: those settings that only a superuser may choose, sealed with the session's origin.
const VOUCHER: u8 = b'v';
const DRAWN: u8 = b'd';
/// A time that the client has seen, and storage may not have.
const TIME: u8 = b'c';
const CHANNELS: u8 = b'l';
/// It is there if the session has temporary objects.
const TEMPORARIES: u8 = b't';
/// From level 3: the secret of its client's key for cancels, and whether it is on the roll.
const KEY: u8 = b'k';
/// The statement's name follows.
const STATEMENT: u8 = b'p';

/// A longer statement is not worth sending back, since it is seldom run twice.
const LONGEST_STATEMENT: usize = 1 << 20;
/// No definition reads like this, so a use of the statement gets `40001`.
const LOST: &[u8] = &[u8::MAX];
/// What an entry costs beyond its key and value.
pub(super) const ENTRY_BYTES: usize = 32;

#[derive(Serialize, Deserialize)]
pub(super) struct Change {
    key: Bytes,
    /// Empty for a removal, and `None` if it can't be sent.
    value: Option<Bytes>,
}

/// What the proxy has been told.
#[derive(Default)]
pub(super) struct Noted {
    settings: Option<Settings>,
    /// This node has vouched for them. An earlier one may have used a secret that is being replaced.
    pub is_vouched_for: bool,
    has_temporaries: bool,
    key: Option<(i32, bool)>,
    pub subscription: Option<Subscription>,
    /// Nearly every payment draws, so that entry's size is kept apart from the others.
    drawn_size: usize,
    sizes: HashMap<Bytes, usize>,
    total: usize,
    /// The keys whose values it lacks.
    missing: BTreeSet<Bytes>,
}

impl Change {
    pub fn of_channels(subscription: Option<&Subscription>) -> Self {
        Self::encoded(&[CHANNELS], |out| {
            subscription.iter().for_each(|it| baton_wire::encode(it, out))
        })
    }

    pub fn of_time(shown: i64) -> Self {
        Self::encoded(&[TIME], |out| baton_wire::encode(&shown, out))
    }

    fn of_voucher(env: &Environment, settings: &Settings) -> Self {
        let privileged = Vec::from_iter(settings.privileged());
        Self::encoded(&[VOUCHER], |out| {
            if !privileged.is_empty() {
                let origin = env.local.handle.activity.lock().origin;
                *out = env.service.peers.voucher_key.seal(&(origin, privileged));
            }
        })
    }

    fn encoded(key: &'static [u8], encode: impl FnOnce(&mut Vec<u8>)) -> Self {
        let mut value = Vec::with_capacity(32);
        encode(&mut value);
        Self { key: key.into(), value: Some(value.into()) }
    }

    pub fn is_missing(&self) -> bool {
        self.value.is_none()
    }

    pub fn size(&self) -> usize {
        self.key.len() + self.value.as_ref().map_or(0, Bytes::len) + ENTRY_BYTES
    }

    /// Takes its size from `room`, unless that is too little. The unnamed statement gives way first.
    pub fn fit_into(&mut self, room: &mut usize) -> Option<()> {
        if self.size() > *room && self.key[..] == [STATEMENT] {
            self.value = Some(LOST.into());
        }
        room.checked_sub(self.size()).map(|left| *room = left)
    }

    pub fn entry(&self) -> Entry<'_> {
        Entry { key: Blob(&self.key), value: Blob(self.value.as_deref().unwrap_or_default()) }
    }
}

impl From<Entry<'_>> for Change {
    fn from(Entry { key, value }: Entry<'_>) -> Self {
        Self { key: Bytes::copy_from_slice(key.0), value: Some(Bytes::copy_from_slice(value.0)) }
    }
}

impl Noted {
    /// What has changed, if the session is to go on with the lasting part of these `settings`.
    pub fn changes(&self, env: &Environment, settings: &Settings) -> Vec<Change> {
        let state = &env.session;
        let (mut changes, drawn) = (Vec::new(), state.drawn.borrow());
        let level = env.service.life.view().level;
        let are_noted = self.settings.as_ref().is_some_and(|noted| noted.lasts_as(settings));
        if !are_noted {
            changes.push(Change::encoded(&[SETTINGS], |out| settings.encode_lasting(out)));
        }
        if !(are_noted && self.is_vouched_for) && level >= Level::FOURTH {
            changes.push(Change::of_voucher(env, settings));
        }
        if !drawn.is_noted {
            changes.push(Change::encoded(&[DRAWN], |out| baton_wire::encode(&*drawn, out)));
        }
        let subscription = env.notifications.subscription();
        if subscription != self.subscription {
            changes.push(Change::of_channels(subscription.as_ref()));
        }
        if env.temporaries.exist() != self.has_temporaries {
            changes.push(Change::encoded(&[TEMPORARIES], |out| {
                out.extend(env.temporaries.exist().then_some(1))
            }));
        }
        let handle = &env.local.handle;
        let key = (handle.first_secret.load(Ordering::Relaxed), handle.enrolment.is_stored());
        if self.key != Some(key) && level >= Level::THIRD {
            changes.push(Change::encoded(&[KEY], |out| baton_wire::encode(&key, out)));
        }
        state.statements.for_each_change(level, |name, kept| {
            let value =
                kept.map_or(Some(Bytes::new()), |it| it.definition(LONGEST_STATEMENT, level));
            // A driver prepares the unnamed statement anew after an error, but no other.
            let value = value.or(name.is_empty().then(|| LOST.into()));
            changes.push(Change { key: [&[STATEMENT], name].concat().into(), value });
        });
        changes
    }

    /// The proxy is being told of these changes, but for those that there is no room for.
    pub fn record(&mut self, changes: &mut [Change], env: &Environment, settings: Settings) {
        let state = &env.session;
        self.settings = Some(settings);
        state.statements.track_changes();
        state.drawn.borrow_mut().is_noted = true;
        for Change { key, value } in changes {
            if key[..] == [CHANNELS] {
                self.subscription = value.as_ref().and_then(|it| baton_wire::decode(it).ok());
            } else if let [STATEMENT, name @ ..] = &key[..] {
                state.statements.note_sent(name, value.as_deref().unwrap_or_default());
            } else if key[..] == [KEY] {
                self.key = value.as_ref().and_then(|it| baton_wire::decode(it).ok());
            } else if key[..] == [VOUCHER] {
                self.is_vouched_for = true;
            } else if key[..] == [TEMPORARIES] {
                self.has_temporaries = value.as_ref().is_some_and(|it| !it.is_empty());
            }
            self.total -= self.replace_size(key, 0);
            self.missing.remove(key);
            let size = |value: &Bytes| key.len() + value.len() + ENTRY_BYTES;
            match value {
                Some(value) if value.is_empty() => {}
                Some(value) if self.total + size(value) <= MAX_STATE_BYTES => {
                    self.total += size(value);
                    self.replace_size(key, size(value));
                }
                _ => {
                    *value = None;
                    self.missing.insert(key.clone());
                }
            }
        }
    }

    fn replace_size(&mut self, key: &Bytes, size: usize) -> usize {
        match size {
            _ if key[..] == [DRAWN] => std::mem::replace(&mut self.drawn_size, size),
            0 => self.sizes.remove(key).unwrap_or(0),
            _ => self.sizes.insert(key.clone(), size).unwrap_or(0),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.missing.is_empty()
    }
}

/// The text of a session's prepared statement, from the `state` that its proxy keeps.
pub fn kept_text<'s>(
    name: &[u8],
    state: impl FnOnce(&[u8]) -> Option<&'s [u8]>,
) -> Option<&'s str> {
    Kept::text_of(state(&[&[STATEMENT], name].concat())?)
}

/// Whether the session with this state has had an entry on the roll.
pub(super) fn was_enrolled(state: &[Change]) -> bool {
    let key = state.iter().find(|it| it.key[..] == [KEY]).and_then(|it| it.value.as_ref());
    key.is_some_and(|it| matches!(baton_wire::decode::<(i32, bool)>(it), Ok((_, true))))
}

/// The parts of a restored state that lie in the database too, and have yet to be found there.
#[derive(Default)]
pub(super) struct Belongings {
    subscription: Option<Subscription>,
    has_temporaries: bool,
    time: Option<i64>,
}

impl Belongings {
    /// Says whether the session still has its temporary objects, if it had any, and a time that is no earlier.
    pub async fn claim(self, env: &Environment) -> Outcome<bool> {
        if let Some(shown) = self.time
            && !env.await_time(shown).await
        {
            return Ok(false);
        }
        if let Some(subscription) = self.subscription {
            env.listener().resume(subscription).await.map_err(|_| Stop::Evicted)?;
        }
        if self.has_temporaries {
            env.service.peers.announce_return(env.local.handle.activity.lock().origin);
        }
        Ok(!self.has_temporaries || env.claim_temporaries().await.map_err(|_| Stop::Evicted)?)
    }
}

/// Makes the changes to a session of `user`. Its client may have made them up.
pub(super) fn restore(
    changes: &[Change],
    env: &Environment,
    user: &Role,
    directory: &Directory,
    belongings: &mut Belongings,
) -> Result<()> {
    let state = &env.session;
    let malformed = || sql_error!(PROTOCOL_VIOLATION, "the session's state is malformed");
    let (mut settings, mut voucher) = (None, Vec::new());
    for Change { key, value } in changes {
        let value = value.clone().filter(|value| !value.is_empty());
        match (&key[..], value) {
            ([SETTINGS], value) => settings = value,
            ([VOUCHER], value) => voucher = value.unwrap_or_default().into(),
            ([DRAWN], value) => {
                let drawn = value.map(|it| baton_wire::decode(&it).map_err(|_| malformed()));
                state.drawn.replace(drawn.transpose()?.unwrap_or_default());
            }
            ([CHANNELS], value) => {
                let decoded = value.map(|it| baton_wire::decode(&it).map_err(|_| malformed()));
                belongings.subscription = decoded.transpose()?;
            }
            ([TIME], Some(value)) => {
                belongings.time = Some(baton_wire::decode(&value).map_err(|_| malformed())?);
            }
            ([KEY], value) => {
                let key = value.and_then(|it| baton_wire::decode::<(i32, bool)>(&it).ok());
                env.local
                    .handle
                    .first_secret
                    .store(key.ok_or_else(malformed)?.0, Ordering::Relaxed);
            }
            ([TEMPORARIES], value) => belongings.has_temporaries = value.is_some(),
            ([STATEMENT, name @ ..], value) => state.statements.put(name, value.map(Kept::Dormant)),
            _ => return Err(malformed()),
        }
    }
    if let Some(encoded) = settings {
        let opened = env.service.peers.voucher_key.open::<(u64, Vec<_>)>(&mut voucher);
        let own = opened.filter(|it| it.0 == env.local.handle.activity.lock().origin);
        let vouched = own.map(|it| it.1).unwrap_or_default();
        state.settings.replace(Settings::restore(&encoded, &vouched, user, directory)?);
    }
    Ok(())
}
