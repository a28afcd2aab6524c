//! Spreads homes over the members, to each by its share. It does no I/O, and no answer depends on it.
//!
//! A home's move costs its leaf's transfer, and the rates come from samples. So a member gives up only what takes it
//! well past its due, and the coolest first.

use baton_model::LifeId;

use super::placement::Placed;

/// A member keeps up to so many times its due.
const SLACK: f32 = 1.25;

/// Members that are slow or new, each with its percentage of an even share.
pub type Reduced = [(LifeId, u8)];

pub struct Deal(Vec<Hand>);

struct Hand {
    member: LifeId,
    share: f32,
    /// The uses a second of what it has been dealt.
    load: f32,
}

impl Deal {
    pub fn new(members: &[LifeId], reduced: &Reduced) -> Self {
        let percent = |member| reduced.iter().find(|it| it.0 == member).map_or(100, |it| it.1);
        let hand = |&member| Hand { member, share: percent(member).into(), load: 0.0 };
        Self(members.iter().map(hand).collect())
    }

    /// Sets the homes of `places`, which go from the hottest down, and adds them to what has been dealt.
    /// `bound` gives the member that one must have, if any.
    pub fn spread(&mut self, places: &mut [Placed], bound: impl Fn(&Placed) -> Option<LifeId>) {
        let dealt = self.0.iter().map(|it| it.load);
        let all = dealt.chain(places.iter().map(|it| it.rate)).sum::<f32>();
        let (even, due) =
            (all / self.0.len() as f32, all / self.0.iter().map(|it| it.share).sum::<f32>());

        let (mut free, mut homeless) = (Vec::new(), Vec::new());
        for place in places {
            match bound(place).and_then(|it| self.hand(it)) {
                Some(hand) => hand.take(place),
                None => free.push(place),
            }
        }
        for place in free {
            // One that is over an even share by itself would slow whichever member had it.
            let may_stay = |hand: &&mut Hand| {
                hand.load + place.rate / 2.0 <= SLACK * due * hand.share
                    || hand.load == 0.0 && place.rate >= even
            };
            match self.hand(place.home).filter(may_stay) {
                Some(hand) => hand.take(place),
                None => homeless.push(place),
            }
        }
        for place in homeless {
            let burden = |it: &Hand| (it.load + place.rate) / it.share;
            let idlest = self.0.iter_mut().min_by(|a, b| burden(a).total_cmp(&burden(b)));
            idlest.expect("a member").take(place);
        }
    }

    fn hand(&mut self, member: LifeId) -> Option<&mut Hand> {
        self.0.iter_mut().find(|it| it.member == member)
    }
}

impl Hand {
    fn take(&mut self, place: &mut Placed) {
        place.home = self.member;
        self.load += place.rate;
    }
}
