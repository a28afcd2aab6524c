//! How a plan's literals were read, where their text alone doesn't say what they mean.
//!
//! A prepared statement keeps its constants, whatever its session sets later. On another node it is
//! planned again, and must get the same ones.

use baton_syntax::SettingScope;
use baton_values::Result;
use serde::{Deserialize, Serialize};

use crate::environment::{Consulted, Environment};
use crate::settings::Values;

/// All that [`Consulted::Session`] stands for.
const SETTINGS: [&str; 2] = ["TimeZone", "IntervalStyle"];

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct LiteralReading {
    settings: [String; 2],
    /// What `'now'` and `'today'` go by, if there is such a literal.
    time: Option<i64>,
}

fn settings_in(values: &Values) -> [&str; 2] {
    SETTINGS.map(|name| values.get(name).expect("it has a default"))
}

impl LiteralReading {
    /// That of a plan which the session has just made. One that has consulted more is made anew for
    /// each run anyway.
    pub fn of(env: &Environment, consulted: Consulted) -> Option<Box<Self>> {
        matches!(consulted, Consulted::Session | Consulted::Clock).then(|| {
            let settings = settings_in(&env.session.settings.borrow().current).map(String::from);
            let time = (consulted == Consulted::Clock).then(|| env.local.transaction_time.get());
            Box::new(Self { settings, time })
        })
    }

    /// Whether a session with these settings would read the same by itself.
    pub fn follows_from(&self, values: &Values) -> bool {
        self.time.is_none() && self.settings == settings_in(values)
    }

    /// Has `planning` read its literals in this way.
    pub async fn repeat<T>(
        &self,
        env: &Environment,
        planning: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (settings, clock) = (&env.session.settings, &env.local.transaction_time);
        let own = (settings.borrow().clone(), clock.replace(self.time.unwrap_or(clock.get())));
        let planned = async {
            for (name, value) in SETTINGS.iter().zip(&self.settings) {
                let directory = env.access.directory();
                settings.borrow_mut().set(name, Some(value), SettingScope::Session, &directory)?;
            }
            planning.await
        }
        .await;
        settings.replace(own.0);
        clock.set(own.1);
        planned
    }
}
