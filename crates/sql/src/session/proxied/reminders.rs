//! Keeps a proxy's copy of a listener's position fresh while the session sends no note.
//!
//! A node that resumes the session reads on from that position, which it can't once notifications behind
//! it have been trimmed, on whatever channel. So the last note is repeated, with only the position changed.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use baton_continuity::{Blob, FromNode, Note};
use baton_transactions::Subscription;

use super::changes::Change;
use crate::Session;
use crate::environment::Environment;

/// A listener's last note. It must be forgotten when the session takes a notification or makes a promise,
/// since repeating it would then skip the one or revoke the other.
#[derive(Default)]
pub(crate) struct LastNote(RefCell<Option<Box<Repeatable>>>);

struct Repeatable {
    note: Note<'static>,
    mark: Vec<u8>,
    subscription: Subscription,
}

/// Its user has the connection, which a running statement can't write to.
pub struct Reminders {
    env: Weak<Environment>,
    last: Rc<LastNote>,
}

impl LastNote {
    pub(super) fn set(&self, note: &Note<'_>, noted: Option<&Subscription>) {
        let &Note { answered, is_busy, promise, mobility, is_tied, .. } = note;
        self.0.replace(noted.cloned().map(|subscription| {
            let (mark, changes, seat) = (Blob(&[]), Vec::new(), None);
            let bare = Note { answered, is_busy, promise, mobility, is_tied, mark, changes, seat };
            Repeatable { note: bare, mark: note.mark.0.into(), subscription }.into()
        }));
    }

    pub fn forget(&self) {
        self.0.take();
    }
}

impl Session {
    /// Only a session behind a proxy has them.
    pub fn reminders(&self) -> Option<Reminders> {
        Some(Reminders { env: Rc::downgrade(&self.env), last: self.notes.as_ref()?.last.clone() })
    }
}

impl Reminders {
    pub const PERIOD: Duration = Duration::from_secs(5);

    /// Call this only when the last note has been sent. The message goes before all buffered replies.
    pub fn send(&self, interject: impl FnOnce(&FromNode<'_>)) {
        if let Some(last) = &*self.last.0.borrow()
            && let Some(now) = self.env.upgrade().and_then(|env| env.notifications.subscription())
            && now.is_further_than(&last.subscription)
            && !baton_host::planted!("proxy-not-reminded-of-a-listener")
        {
            let change = Change::of_channels(Some(&now));
            let (mark, changes) = (Blob(&last.mark), vec![change.entry()]);
            interject(&FromNode::Note(Note { mark, changes, ..last.note.clone() }));
        }
    }
}
