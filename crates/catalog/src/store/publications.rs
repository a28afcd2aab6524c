//! The messages that store publications. `baton_format` has the rules for changing them.

use baton_format::{Malformed, Stores, codes, message};
use baton_values::Oid;

use crate::{Actions, Audience, Publication, Publishing, ReplicaIdentity};

impl Stores<Actions> for u32 {
    fn store(actions: &Actions) -> Self {
        actions.bits().into()
    }

    fn load(self) -> Result<Actions, Malformed> {
        let known = self.try_into().ok().and_then(Actions::from_bits);
        known.ok_or_else(|| Malformed::new("an unknown action of a publication"))
    }
}

/// A table that has no part in any of this is stored as it was before level 3.
impl Stores<Publishing> for Option<StoredPublishing> {
    fn store(publishing: &Publishing) -> Self {
        (*publishing != Publishing::default()).then(|| Stores::store(publishing))
    }

    fn load(self) -> Result<Publishing, Malformed> {
        self.map_or(Ok(Publishing::default()), Stores::load)
    }
}

codes! {
    ReplicaIdentity { Default = 0, Nothing = 1, Full = 2, Index = 3 }
}

message! {
    StoredPublications for Vec<Publication> [publications] {
        #[prost(message, repeated, tag = 1)] publications: Vec<StoredPublication>,
    }
    StoredPublication for Publication {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(string, tag = 2)] name: String,
        #[prost(uint32, tag = 3)] owner: u32,
        #[prost(bool, tag = 4)] has_all_tables: bool,
        #[prost(message, repeated, tag = 5)] tables: Vec<StoredPublishedTable>,
        #[prost(uint32, tag = 6)] actions: u32,
        #[prost(string, optional, tag = 7)] comment: Option<String>,
        #[prost(uint64, tag = 8)] revision: u64,
    }
    StoredPublishedTable for (Oid, Oid) [(table, oid)] {
        #[prost(uint32, tag = 1)] table: u32,
        #[prost(uint32, tag = 2)] oid: u32,
    }
    StoredPublishing for Publishing {
        #[prost(uint32, tag = 1)] identity: u32,
        #[prost(uint32, optional, tag = 2)] index: Option<u32>,
        #[prost(message, repeated, tag = 3)] audiences: Vec<StoredAudience>,
        #[prost(uint64, tag = 4)] era: u64,
    }
    StoredAudience for Audience {
        #[prost(string, tag = 1)] publication: String,
        #[prost(uint32, tag = 2)] actions: u32,
    }
}
