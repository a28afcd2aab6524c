//! The free blocks of a restored database, which have no room in storage yet.
//!
//! A restore gives the blocks in the trunks no room, or it would take the database's peak size. The pool
//! names the first such *roomless* trunk, whose blocks get their room when it comes to be used. New trunks
//! go in front, so blocks that are freed later are still a way out of a full disk.

use std::ops::Deref;

use baton_cache::BlockMut;
use baton_host::planted;
use baton_model::{BlockId, Page};
use futures::{StreamExt, TryStreamExt};

use super::{FIRST_TRUNK, List, Pool, Space};
use crate::Result;
use crate::area::Area;
use crate::layout::{FIRST_ALLOCATED, FORMAT, Kind, get_link, link_bytes};

/// In the pool block.
const FIRST_ROOMLESS: usize = 32;
/// Roomless blocks that lie this near each other get their room by one request.
const NEAR: u64 = 8;
const RESERVATIONS_IN_FLIGHT: usize = 8;

/// A restore calls this for each block of the general area. Returns the free blocks that it need not give room.
pub fn withhold_room(page: &mut Page) -> Vec<BlockId> {
    let (id, list) = (page.id, List(page.body()));
    if id.0 >= FIRST_ALLOCATED && Kind::Trunk.is(list.0) && list.end() <= list.0.len() {
        return list.ids().collect();
    } else if id == Area::General.pool() && Kind::Pool.is(list.0) && Pool(list.0).format() == FORMAT
    {
        page.body_mut().copy_within(FIRST_TRUNK..FIRST_TRUNK + 8, FIRST_ROOMLESS);
    }
    Vec::new()
}

impl<B: Deref<Target = [u8]>> Pool<B> {
    pub(super) fn first_roomless(&self) -> Option<BlockId> {
        get_link(&self.0, FIRST_ROOMLESS).filter(|_| !planted!("roomless-blocks-are-used"))
    }
}

impl Space {
    /// Has storage reserve room for the blocks of the first roomless trunk, unless it is overtaken.
    pub(super) async fn give_room(&self, trunk: BlockId) -> Result<()> {
        baton_host::rare!("tree-gives-a-restored-trunk-its-room");
        let (mut ids, next) = match self.cache.read(trunk).await.map(List) {
            Ok(list) if Kind::Trunk.is(&list.0) => (Vec::from_iter(list.ids()), list.next_trunk()),
            Ok(_) => (Vec::new(), None),
            Err(error) => return self.pass_over([trunk], error.into()).await.map(drop),
        };
        ids.sort_unstable();
        let runs =
            ids.chunk_by(|a, b| b.0 - a.0 <= NEAR).map(|run| run[0]..run[run.len() - 1].next());
        let reserve = |run| self.cache.reserve(run, false);
        let reserved = futures::stream::iter(Vec::from_iter(runs)).map(reserve);
        reserved.buffered(RESERVATIONS_IN_FLIGHT).try_collect::<()>().await?;
        let mut pool = Pool(self.cache.write(self.area.pool()).await?);
        if pool.first_roomless() == Some(trunk) {
            pool.0.put(FIRST_ROOMLESS, &link_bytes(next));
            BlockMut::finish_together([pool.0]);
        }
        Ok(())
    }
}
