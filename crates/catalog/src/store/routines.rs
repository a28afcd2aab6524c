//! The messages that store routines and triggers. `baton_format` has the rules for changing them.

use baton_format::{Malformed, Stores, codes, message, oneof};
use baton_values::{Oid, Volatility};

use super::relations::{StoredDeclared, StoredHeader, StoredText};
use crate::{
    DdlEvent, Enabled, EventTrigger, Events, Hints, Language, Parallel, Parameter, ParameterMode,
    Routine, StandardBody, Timing, Trigger,
};

impl Stores<Events> for u32 {
    fn store(events: &Events) -> Self {
        events.bits().into()
    }

    fn load(self) -> Result<Events, Malformed> {
        let known = self.try_into().ok().and_then(Events::from_bits);
        known.ok_or_else(|| Malformed::new("an unknown event"))
    }
}

codes! {
    Language { Sql = 0, PlPgSql = 1, C = 2 }
    Parallel { Unsafe = 0, Restricted = 1, Safe = 2 }
    ParameterMode { In = 0, Out = 1, InOut = 2, Variadic = 3, Table = 4 }
    Timing { Before = 0, After = 1, InsteadOf = 2 }
    Enabled { OnOrigin = 0, OnReplica = 1, Always = 2, Never = 3 }
    DdlEvent { Start = 0, Rewrite = 1, Drop = 2, End = 3 }
}

message! {
    StoredRoutine for Routine {
        #[prost(message, required, tag = 1)] header: StoredHeader,
        #[prost(uint64, tag = 2)] revision: u64,
        #[prost(bool, tag = 3)] is_procedure: bool,
        #[prost(message, repeated, tag = 4)] parameters: Vec<StoredParameter>,
        #[prost(message, required, tag = 5)] result: StoredDeclared,
        #[prost(bool, tag = 6)] returns_set: bool,
        #[prost(uint32, tag = 7)] language: u32,
        #[prost(string, tag = 8)] body: String,
        #[prost(message, required, tag = 9)] volatility: StoredVolatility,
        #[prost(bool, tag = 10)] strict: bool,
        #[prost(bool, tag = 11)] security_definer: bool,
        #[prost(message, repeated, tag = 12)] settings: Vec<super::directory::StoredSetting>,
        #[prost(message, required, tag = 13)] hints: StoredHints,
        #[prost(uint32, optional, tag = 14)] extension: Option<u32>,
        #[prost(message, optional, tag = 15)] standard_body: Option<StoredBody>,
    }
    StoredBody for StandardBody {
        #[prost(bool, tag = 1)] is_return: bool,
        #[prost(message, repeated, tag = 2)] statements: Vec<StoredText>,
    }
    StoredParameter for Parameter {
        #[prost(string, optional, tag = 1)] name: Option<String>,
        #[prost(uint32, tag = 2)] mode: u32,
        #[prost(message, required, tag = 3)] ty: StoredDeclared,
        #[prost(message, optional, tag = 4)] default: Option<StoredText>,
    }
    StoredHints for Hints {
        #[prost(bool, tag = 1)] leakproof: bool,
        #[prost(uint32, tag = 2)] parallel: u32,
        #[prost(float, tag = 3)] cost: f32,
        #[prost(float, tag = 4)] rows: f32,
    }
    StoredOverloads for Vec<Oid> [routines] {
        #[prost(uint32, repeated, tag = 1)] routines: Vec<u32>,
    }

    StoredTrigger for Trigger {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(string, tag = 2)] name: String,
        #[prost(uint32, tag = 3)] timing: u32,
        #[prost(uint32, tag = 4)] events: u32,
        #[prost(uint64, repeated, tag = 5)] columns: Vec<u64>,
        #[prost(bool, tag = 6)] for_each_row: bool,
        #[prost(message, optional, tag = 7)] condition: Option<StoredText>,
        #[prost(uint32, tag = 8)] function: u32,
        #[prost(string, repeated, tag = 9)] arguments: Vec<String>,
        #[prost(uint32, optional, tag = 10)] deferral: Option<u32>,
        #[prost(uint32, tag = 11)] enabled: u32,
        #[prost(string, optional, tag = 12)] comment: Option<String>,
        #[prost(string, optional, tag = 13)] old_table: Option<String>,
        #[prost(string, optional, tag = 14)] new_table: Option<String>,
    }
    StoredEventTrigger for EventTrigger {
        #[prost(uint32, tag = 1)] oid: u32,
        #[prost(string, tag = 2)] name: String,
        #[prost(uint32, tag = 3)] owner: u32,
        #[prost(uint32, tag = 4)] event: u32,
        #[prost(string, repeated, tag = 5)] tags: Vec<String>,
        #[prost(uint32, tag = 6)] function: u32,
        #[prost(uint32, tag = 7)] enabled: u32,
        #[prost(string, optional, tag = 8)] comment: Option<String>,
    }
}

oneof! {
    StoredVolatility in volatility for Volatility {
        1 => Immutable [Volatility::Immutable] {}
        2 => Stable [Volatility::Stable] {}
        3 => Volatile [Volatility::Volatile] {}
    }
}
