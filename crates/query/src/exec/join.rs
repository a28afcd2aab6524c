//! Nested-loop and hash joins.
//!
//! Nobody knows beforehand which input of a hash join is the smaller. So both are read in turns
//! until one ends. That one is hashed, and the other streams past it. Memory is therefore at most
//! about twice the smaller input. If that is too much, both are sorted and [merged](super::merge_join).
//!
//! Nor does anybody know whether a long loop of look-ups costs more than hashing the inner table.
//! So an adaptive join spends as much on reading that table as on its look-ups, and turns to the
//! hash if it gets to the end. It then takes at most about twice the time of the better choice.

use baton_spill::{RowList, row_size};
use baton_values::{Result, Value};

use super::lookahead::{Lookahead, MANY_KEYS};
use super::relay::Stream;
use super::table::KeyIndex;
use super::{Cx, Reservation};
use crate::plan::{Expr, Join, JoinKind, Node, Slot};

/// In bytes of rows.
const HEAD_START: usize = 32 << 10;
/// An adaptive join reads nothing but what it looks up until it has done this many look-ups.
const FREE_LOOKUPS: usize = 500;
/// About how many rows can be scanned and kept in the time of one look-up.
const ROWS_PER_LOOKUP: usize = 16;
/// With more bytes of rows than this to hash, an adaptive join stays a loop.
pub(super) const MAX_ADAPTIVE_SIZE: usize = 128 << 20;

/// One input of a hash join.
pub(super) struct Side<'a> {
    pub rows: Stream<'a>,
    pub keys: &'a [Expr],
    pub slots: Vec<Slot>,
    /// The rows read so far: each one's keys, and then its slots.
    pub kept: RowList,
    scratch: Vec<Value>,
    size: usize,
    /// What to emit for a row of this side once it is known whether it has a match.
    emits_matched: bool,
    pub emits_unmatched: bool,
    input: &'a Node,
}

impl Side<'_> {
    /// A kept row's keys, and its slots' values.
    fn row(&self, at: usize) -> (&[Value], &[Value]) {
        self.kept.get(at).split_at(self.keys.len())
    }
}

/// The hashed side. Rows with equal keys are chained in the order in which they came.
struct Hashed<'r> {
    index: KeyIndex<'r>,
    is_matched: Vec<bool>,
}

impl<'a> Cx<'a> {
    pub(super) async fn nested_loop(self, join: &'a Join, inputs: &'a [Node]) -> Result<()> {
        let mut outer = self.open(&inputs[0]);
        let inner_slots =
            if join.kind == JoinKind::Left { inputs[1].row_slots() } else { Vec::new() };
        while outer.next().await? {
            self.loop_once(join.kind, &inputs[1], &join.conditions, &inner_slots).await?;
        }
        Ok(())
    }

    /// Joins the outer row that is in the frame.
    async fn loop_once(
        self,
        kind: JoinKind,
        inner: &'a Node,
        conditions: &'a [Expr],
        inner_slots: &[Slot],
    ) -> Result<()> {
        assert_ne!(kind, JoinKind::Full, "a full join hashes");
        let (mut rows, mut is_matched) = (self.open(inner), false);
        while rows.next().await? {
            if self.holds(conditions).await? {
                is_matched = true;
                if !kind.emits_pairs() {
                    break;
                }
                self.emit().await?;
            }
        }
        if kind.emits_alone(0, is_matched) {
            self.clear(inner_slots);
            self.emit().await?;
        }
        Ok(())
    }

    /// Starts as a nested loop over `inputs[2]`, and goes on as a hash join if it gets to the end
    /// of `inputs[1]`. The two fill the same slots, and each row of a scan fills them all anew.
    pub(super) async fn adaptive_join(
        self,
        join: &'a Join,
        keys: &'a [Vec<Expr>; 2],
        inputs: &'a [Node],
    ) -> Result<()> {
        let [mut outer, whole] = self.sides(join, keys, inputs);
        let (inner_slots, mut whole) = (whole.slots.clone(), Some((whole, Reservation::default())));
        let mut lookups = 0;
        let (built, _memory) = 'looping: loop {
            if !outer.rows.next().await? {
                return Ok(());
            }
            self.loop_once(join.kind, &inputs[2], &[], &inner_slots).await?;
            lookups += 1;
            for _ in 0..if lookups > FREE_LOOKUPS { ROWS_PER_LOOKUP } else { 0 } {
                let Some((side, memory)) = &mut whole else { break };
                let Some(size) = self.keep_next(side).await? else {
                    break 'looping whole.take().expect("it is being read");
                };
                if side.size > MAX_ADAPTIVE_SIZE || self.reserve(memory, size).is_err() {
                    whole = None;
                }
            }
        };
        let mut hashed = self.hash(&built).await?;
        self.stream_past(join, &mut hashed, &built, &mut outer).await
    }

    /// Joins each row of `streamed` to the hashed side.
    async fn stream_past(
        self,
        join: &'a Join,
        hashed: &mut Hashed<'_>,
        built: &Side<'_>,
        streamed: &mut Side<'a>,
    ) -> Result<()> {
        // The kept rows come first. The last of them leaves the slots as the stream expects them.
        let (mut kept, mut ahead) = (0..streamed.kept.len(), Lookahead::default());
        let mut key = vec![Value::Null; streamed.keys.len()];
        // An input that has only been read as needed must not lock rows or draw numbers beyond a `LIMIT`.
        let reads_ahead = built.kept.len() >= MANY_KEYS
            && !key.is_empty()
            && (!kept.is_empty() || self.as_sifted_scan(streamed.input).is_some());
        loop {
            if let Some((own_key, rest)) = kept.next().map(|at| streamed.row(at)) {
                self.restore(&streamed.slots, rest);
                key.clone_from_slice(own_key);
            } else if !reads_ahead {
                if !streamed.rows.next().await? {
                    return Ok(());
                }
                key.clear();
                self.eval_all(streamed.keys, &mut key).await?;
            } else if !ahead.take(self, &mut key, &streamed.slots) {
                let parts = (streamed.keys.iter(), &streamed.slots[..]);
                match Box::pin(ahead.fill(self, &mut streamed.rows, parts)).await? {
                    batch if batch.len() == 0 => return Ok(()),
                    batch => hashed.index.prefetch(batch, key.len()),
                }
                continue;
            }
            let is_matched = self.probe(join, hashed, built, &key).await?;
            self.settle(streamed, is_matched, &built.slots).await?;
        }
    }

    fn sides(self, join: &Join, keys: &'a [Vec<Expr>; 2], inputs: &'a [Node]) -> [Side<'a>; 2] {
        [0, 1].map(|at| Side {
            rows: self.open(&inputs[at]),
            keys: &keys[at],
            slots: inputs[at].row_slots(),
            kept: RowList::default(),
            scratch: Vec::new(),
            size: 0,
            emits_matched: join.kind.emits_alone(at, true),
            emits_unmatched: join.kind.emits_alone(at, false),
            input: &inputs[at],
        })
    }

    /// Reads and keeps a side's next row, and returns its size. `None` at the end.
    async fn keep_next(self, side: &mut Side<'a>) -> Result<Option<usize>> {
        if !side.rows.next().await? {
            return Ok(None);
        }
        self.eval_all(side.keys, &mut side.scratch).await?;
        self.save(&side.slots, &mut side.scratch);
        let size = row_size(&side.scratch);
        side.size += size;
        side.kept.push(side.scratch.drain(..));
        Ok(Some(size))
    }

    pub(super) async fn hash_join(
        self,
        join: &'a Join,
        keys: &'a [Vec<Expr>; 2],
        inputs: &'a [Node],
    ) -> Result<()> {
        let mut sides = self.sides(join, keys, inputs);
        let mut memory = Reservation::default();
        let smaller = loop {
            // The right side has a head start, so that small joins keep the left side's order.
            let at = usize::from(sides[1].size <= sides[0].size + HEAD_START && sides[0].size > 0);
            match self.keep_next(&mut sides[at]).await? {
                Some(size) if memory.fits(self.run.env.memory(), size) => {}
                Some(_) => return Box::pin(self.merge_join(join, sides, memory)).await,
                None => break at,
            }
        };
        sides.swap(0, smaller);
        let [built, mut streamed] = sides;
        if built.kept.is_empty() && !streamed.emits_unmatched {
            return Ok(());
        }
        let mut hashed = self.hash(&built).await?;
        self.stream_past(join, &mut hashed, &built, &mut streamed).await?;
        if built.emits_matched || built.emits_unmatched {
            for (at, is_matched) in hashed.is_matched.into_iter().enumerate() {
                self.restore(&built.slots, built.row(at).1);
                self.settle(&built, is_matched, &streamed.slots).await?;
            }
        }
        Ok(())
    }

    async fn hash<'r>(self, side: &'r Side<'_>) -> Result<Hashed<'r>> {
        let rows = &side.kept;
        let mut index = KeyIndex::new(rows);
        for at in (0..rows.len()).rev() {
            index.add(at, side.keys.len())?;
            self.step().await?;
        }
        Ok(Hashed { index, is_matched: vec![false; rows.len()] })
    }

    /// Finds the matches of the streamed row that is in the frame, and says whether it has any.
    async fn probe(
        self,
        join: &'a Join,
        hashed: &mut Hashed<'_>,
        built: &Side<'_>,
        key: &[Value],
    ) -> Result<bool> {
        let emits_pairs = join.kind.emits_pairs();
        let marks_built = built.emits_matched || built.emits_unmatched;
        let mut is_matched = false;
        for at in hashed.index.find(key)? {
            self.step().await?;
            if !emits_pairs && marks_built && hashed.is_matched[at] {
                if join.conditions.is_empty() {
                    break;
                }
                continue;
            }
            self.restore(&built.slots, built.row(at).1);
            if self.holds(&join.conditions).await? {
                (is_matched, hashed.is_matched[at]) = (true, true);
                if emits_pairs {
                    self.emit().await?;
                } else if !marks_built {
                    break;
                }
            }
        }
        Ok(is_matched)
    }

    /// Emits a side's row alone, if the kind of join calls for that.
    pub(super) async fn settle(
        self,
        side: &Side<'_>,
        is_matched: bool,
        other_slots: &[Slot],
    ) -> Result<()> {
        let emits = if is_matched { side.emits_matched } else { side.emits_unmatched };
        if !emits {
            return self.step().await;
        }
        self.clear(other_slots);
        self.emit().await
    }
}
