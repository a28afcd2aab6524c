//! The message that stores a table's size. `baton_format` has the rules for changing it.

use baton_format::message;

use crate::Survey;

message! {
    StoredSurvey for Survey {
        #[prost(uint32, tag = 1)] table: u32,
        #[prost(uint64, tag = 2)] tree: u64,
        #[prost(double, tag = 3)] rows: f64,
        #[prost(double, tag = 4)] leaves: f64,
        #[prost(uint64, tag = 5)] taken: u64,
        #[prost(uint64, tag = 6)] lifetime_seconds: u64,
    }
}
