//! Granting a bucket's orphans in one step, to a member that has copies of them already (rule 29).
//!
//! ```text
//!   heir --Offer--> master --Vet--> storage --> master --Bequest--> heir
//! ```
//!
//! The heir names the version of each of its *shadows*. A replay would end at the newest of the stored version, the
//! past images and the dead logs' changes, so a shadow at just that version is the page that it would make.

use baton_host::{planted, rare};
use baton_model::{BlockId, LifeId, Version};

use super::{Master, Stage, Step};
use crate::effect::{Context, Effect};
use crate::message::{Message, Mode};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Offer {
    heir: LifeId,
    /// In order of their IDs.
    shadows: Vec<Shadow>,
    /// Storage has been asked for their versions. No job starts on them meanwhile, so its answer stays true.
    is_being_vetted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Shadow {
    block: BlockId,
    version: Version,
    /// The newest version in a dead log or a past image.
    unstored: Version,
}

impl Master {
    pub(crate) fn offer(&mut self, cx: &mut Context, heir: LifeId, list: Vec<(BlockId, Version)>) {
        if self.offer.is_some() {
            rare!("inheritance: a second heir is refused");
            return cx.send(heir, Message::Bequest(Vec::new()));
        }
        assert!(list.is_sorted_by(|a, b| a.0 < b.0), "life {heir} offers blocks out of order");
        let shadow = |(block, version)| Shadow { block, version, unstored: Version(0) };
        let shadows = list.into_iter().map(shadow).collect();
        self.offer = Some(Box::new(Offer { heir, shadows, is_being_vetted: false }));
        self.vet_offer(cx);
    }

    /// A new view starts the vetting again, as it does a replay.
    pub(super) fn restart_offer(&mut self, cx: &Context) {
        self.offer.take_if(|offer| !cx.roster.has(offer.heir));
        self.offer.iter_mut().for_each(|offer| offer.is_being_vetted = false);
    }

    pub(super) fn is_reserved(&self, block: BlockId) -> bool {
        let offer = self.offer.as_ref().filter(|offer| offer.is_being_vetted);
        offer.is_some_and(|it| it.shadows.binary_search_by_key(&block, |it| it.block).is_ok())
            && !planted!("rule-29-jobs-run-during-the-vetting")
    }

    /// Once pass one has ended, keeps the shadows that may be current, and asks storage about them.
    pub(super) fn vet_offer(&mut self, cx: &mut Context) {
        let is_ready = match self.dead.is_readable() {
            Some(true) => self.stage == Stage::Complete,
            Some(false) => true,
            None => false,
        };
        let Some(mut offer) = self.offer.take_if(|it| is_ready && !it.is_being_vetted) else {
            return;
        };
        offer.shadows.retain_mut(|Shadow { block, version, unstored }| {
            *unstored = self.newest_unstored(cx, *block).unwrap_or_default();
            if planted!("rule-29-only-storage-is-asked") {
                *unstored = *version;
            }
            self.dead.is_readable() == Some(true)
                && *unstored <= *version
                && self.work.get(block).is_none_or(|work| work.step == Step::Idle)
                && self.directory.holders(&cx.roster, *block).unwrap_or(0) == 0
        });
        if offer.shadows.is_empty() {
            return cx.send(offer.heir, Message::Bequest(Vec::new()));
        }
        rare!("inheritance: storage is asked");
        let blocks = offer.shadows.iter().map(|it| it.block).collect();
        cx.emit(Effect::Vet(cx.view(), blocks));
        offer.is_being_vetted = true;
        self.offer = Some(offer);
    }

    /// `stored` has the version of each block that storage was asked about, or none if it has not answered.
    pub(crate) fn vetted(&mut self, cx: &mut Context, stored: &[Version]) {
        let Offer { heir, shadows, .. } = *self.offer.take().expect("an offer is being vetted");
        let mut bequest = Vec::with_capacity(stored.len());
        for (&Shadow { block, version, unstored }, &stored) in shadows.iter().zip(stored) {
            if version == unstored.max(stored) || planted!("rule-29-storage-is-not-asked") {
                rare!("inheritance: a shadow is current");
                self.directory.grant(&cx.roster, block, heir, Mode::Exclusive);
                bequest.push((block, stored));
            } else {
                rare!("inheritance: storage is ahead of a shadow");
            }
        }
        cx.send(heir, Message::Bequest(bequest));
        self.resume(cx);
    }
}
