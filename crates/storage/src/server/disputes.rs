//! A root that a block server knows to be an older copy, and the operator's word that it is to go on.
//!
//! 1. A mirror that lacks what a server has seen notes that in its folder, and stops.
//! 2. It goes on if the folder of another server is proved to have been put back with its own.
//! 3. `--accept-older` lifts the stop, or a doubt that its witnesses have raised. Until a server checks in
//!    again, what it has seen then stops nobody.
//! 4. The mirrors then fence every member and skip some lives, as after any other override. So no
//!    transaction ID is issued again, and the feed's slots are put in doubt.
//!
//! Going on is sound, since a server that holds later changes never trusts this root.
//! The notes are files of their own, which release 0.9 passes over, so they need no level.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_host::disk::{self, ALIGNMENT};
use baton_host::{blocking, planted, random_u64, rare};
use baton_model::{LifeId, View};
use serde::{Deserialize, Serialize};

use super::ServerError;
use super::file::{File, sync_folder};
use super::frame::{self, Stamp};
use super::service::Service;
use crate::check_in::{Dispute, FolderRecords};

const DISPUTED: &str = "disputed";
const ACCEPTED: &str = "accepted";

/// Where the root stood when the operator accepted its loss.
#[derive(Serialize, Deserialize)]
struct Acceptance {
    last_life: LifeId,
    records: FolderRecords,
}

pub struct Disputes {
    folder: PathBuf,
    /// As this run found it.
    pub is_open: bool,
    accepted: Option<Acceptance>,
}

impl Disputes {
    /// Blocks. An acceptance that is damaged has to be given again.
    pub fn open(folder: &Path) -> Result<Self, ServerError> {
        let names = disk::list(folder).map_err(ServerError::io(folder))?;
        let (has, mut accepted) = (|name| names.iter().any(|it| it == name), None);
        if has(ACCEPTED) {
            let bytes = File::open(folder.join(ACCEPTED), ALIGNMENT)?.read_all()?;
            accepted = frame::unseal(&bytes).ok().and_then(|(_, it)| baton_wire::decode(&it).ok());
        }
        Ok(Self { folder: folder.into(), is_open: has(DISPUTED), accepted })
    }

    /// Rule 3. Blocks.
    pub fn accept(&mut self, last_life: LifeId, records: FolderRecords) -> Result<(), ServerError> {
        let (folder, mut payload) = (&self.folder, Vec::new());
        baton_wire::encode(self.accepted.insert(Acceptance { last_life, records }), &mut payload);
        let file = File::open(folder.join(ACCEPTED), ALIGNMENT)?;
        file.write(&frame::seal(Stamp { run: random_u64() as u32, place: 0 }, &payload), 0)?;
        file.sync().and_then(|()| sync_folder(folder))?;
        if std::mem::take(&mut self.is_open) {
            disk::remove(&folder.join(DISPUTED)).map_err(ServerError::io(folder))?;
        }
        tracing::warn!("going on without the commits that this folder lacks: restart the nodes");
        sync_folder(folder)
    }
}

impl Service {
    /// Rules 1 and 2.
    pub async fn hear_dispute(&self, dispute: &Dispute) {
        if self.is_shown_older_by(dispute).unwrap_or(false) {
            rare!("storage-root-is-disputed");
            let folder = self.disputes.folder.clone();
            let note =
                move || File::open(folder.join(DISPUTED), 1).and_then(|_| sync_folder(&folder));
            if let Err(error) = blocking(note).await {
                tracing::error!(%error, "cannot note that this folder is an older copy");
            }
            self.health.fail(ServerError::OlderThanBlocks);
        }
    }

    fn is_shown_older_by(&self, dispute: &Dispute) -> Option<bool> {
        let (decree, folder) = (self.decree(), dispute.history.folder());
        let (map, place) = (decree.map.as_ref()?, self.record.lock().place.clone());
        let (id, seat) = (map.present().find(|&id| map.server(id).folder == folder)?, place.seat?);
        let record = self.check_ins.records().get(&id).copied().unwrap_or_default();
        // The folder of a copy of the database is in this map too. It has changed roots since the two parted.
        let has_kept_its_root =
            dispute.with_its_root_since.is_some_and(|it| it <= record.progress().control);
        let is_ours = place.database == Some(dispute.database)
            && (dispute.has_served_here || has_kept_its_root)
            && record.reached.is_none_or(|it| dispute.history.contains(&it, dispute.progress));
        let is_older = record.is_short_of(dispute.recorded)
            || dispute.has_lost_a_permit
            || dispute.seen[seat].is_some_and(|it| !self.holds_all_of(&it));
        // As after a stopped database's snapshot, what is lost has the start of a node.
        let were_others_put_back = dispute.last_life > self.check_ins.last_life
            && dispute.seen_of_others.iter().any(|it| self.check_ins.has_gone_back_from(it))
            && self.check_ins.is_trusted_in(map);
        // A rebuilt mirror lacks the note, but has the lives of rule 4. With block servers, only an
        // epoch skips any others.
        let last_known = dispute.last_life.max(self.last_skipped_life());
        let has_missed_an_acceptance = dispute.last_life > LifeId(0)
            && decree.view.last_life.has_skipped_since(last_known)
            && !planted!("rebuilt-mirrors-forget-an-acceptance");
        let is_wanted =
            were_others_put_back || has_missed_an_acceptance || self.is_overruled(folder);
        Some(self.is_whole() && is_ours && is_older && !is_wanted)
    }

    /// Whether the operator has given up what a block server's folder has seen (rule 3).
    pub fn is_overruled(&self, folder: u64) -> bool {
        let Some(Acceptance { records, .. }) = &self.disputes.accepted else { return false };
        let id = self.decree().map.as_ref().and_then(|map| map.with_folder(folder));
        id.is_some_and(|id| records.get(&id) == self.check_ins.records().get(&id))
    }

    /// The view that must follow the present one, if any (rule 4).
    pub fn view_after_acceptance(&self) -> Option<Arc<View>> {
        let (accepted, last) = (self.disputes.accepted.as_ref()?, self.decree().view.clone());
        let is_due = !last.last_life.has_skipped_since(accepted.last_life);
        let last_life = is_due.then(|| last.last_life.skip_ahead(random_u64()))??;
        Some(Arc::new(View { last_life, ..super::rise::fencing_all(&last) }))
    }
}
