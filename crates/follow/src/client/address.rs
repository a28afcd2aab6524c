//! A server's URL, in libpq's form. No message here repeats a part of it that could be a password.

use std::path::PathBuf;
use std::time::Duration;

use percent_encoding::percent_decode_str;

use crate::failure::stop;
use crate::{Failure, Result};

#[derive(Clone)]
pub struct Address {
    /// Names and ports. A name that starts with a slash is the folder of a Unix socket.
    pub(crate) hosts: Vec<(String, u16)>,
    pub(crate) user: String,
    pub(crate) database: String,
    pub password: Option<String>,
    pub(crate) ssl_mode: SslMode,
    pub(crate) authorities: Option<PathBuf>,
    pub(crate) binding: Binding,
    pub(crate) connect_timeout: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SslMode {
    Disable,
    Prefer,
    Require,
    VerifyFull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Binding {
    Disable,
    Prefer,
    Require,
}

const SSL_MODES: [(&str, SslMode); 4] = [
    ("disable", SslMode::Disable),
    ("prefer", SslMode::Prefer),
    ("require", SslMode::Require),
    ("verify-full", SslMode::VerifyFull),
];
const BINDINGS: [(&str, Binding); 3] =
    [("disable", Binding::Disable), ("prefer", Binding::Prefer), ("require", Binding::Require)];
/// Options of libpq's that aren't built, and that a message may therefore name.
const UNSUPPORTED: &str = "application_name client_encoding gssencmode hostaddr keepalives options \
    passfile replication service sslcert sslcrl sslkey sslnegotiation target_session_attrs";

fn decode(text: &str) -> Result<String> {
    match percent_decode_str(text).decode_utf8() {
        Ok(text) if !text.contains('\0') => Ok(text.into_owned()),
        _ => stop!("the URL has a % escape that is not text"),
    }
}

fn choice<T: Copy>(option: &str, value: &str, choices: &[(&str, T)]) -> Result<T> {
    match choices.iter().find(|(name, _)| *name == value) {
        Some((_, chosen)) => Ok(*chosen),
        None => {
            stop!("{option} must be {}", crate::sql::list(choices.iter().map(|it| it.0), " or "))
        }
    }
}

fn name_of<T: PartialEq>(value: T, choices: &[(&'static str, T)]) -> &'static str {
    choices.iter().find(|(_, choice)| *choice == value).expect("each has a name").0
}

fn port_of(text: &str) -> Result<u16> {
    let advice = "the URL has a bad port. In a password, write / as %2F, ? as %3F and @ as %40";
    text.parse().map_err(|_| Failure::lasting(advice))
}

fn host_of(text: &str) -> Result<(String, u16)> {
    let (name, port) = match text.rsplit_once(':') {
        Some((name, port)) if !port.contains(']') => (name, port_of(port)?),
        _ => (text, 5432),
    };
    Ok((decode(name.trim_start_matches('[').trim_end_matches(']'))?, port))
}

impl Address {
    pub fn parse(url: &str) -> Result<Self> {
        let rest = url.trim().split_once("://");
        let Some(("postgresql" | "postgres", rest)) = rest else {
            stop!("it must be a URL, such as postgresql://USER@HOST:PORT/DATABASE")
        };
        let (rest, options) = rest.split_once('?').unwrap_or((rest, ""));
        let (rest, database) = rest.split_once('/').unwrap_or((rest, ""));
        if database.contains('@') {
            stop!("the URL has an @ after a /. In a password, write / as %2F");
        }
        let (login, hosts) = rest.rsplit_once('@').unwrap_or(("", rest));
        let (user, password) = login.split_once(':').map_or((login, None), |it| (it.0, Some(it.1)));
        let mut address = Self {
            hosts: hosts.split(',').map(host_of).collect::<Result<_>>()?,
            user: decode(user)?,
            database: decode(database)?,
            password: password.map(decode).transpose()?,
            ssl_mode: SslMode::Prefer,
            authorities: None,
            binding: Binding::Prefer,
            connect_timeout: Duration::from_secs(5),
        };
        for option in options.split('&').filter(|option| !option.is_empty()) {
            let (name, value) = option.split_once('=').unwrap_or((option, ""));
            address.set(name, decode(value)?)?;
        }
        if address.user.is_empty() || address.hosts.iter().any(|(name, _)| name.is_empty()) {
            stop!("the URL must name a user and a host");
        }
        if address.database.is_empty() {
            address.database = address.user.clone();
        }
        if address.authorities.is_some() != (address.ssl_mode == SslMode::VerifyFull) {
            stop!("sslmode=verify-full and sslrootcert=FILE go together");
        }
        Ok(address)
    }

    fn set(&mut self, option: &str, value: String) -> Result<()> {
        match option {
            "user" => self.user = value,
            "password" => self.password = Some(value),
            "dbname" => self.database = value,
            "host" => self.hosts = vec![(value, self.hosts[0].1)],
            "port" => {
                let port = port_of(&value)?;
                self.hosts.iter_mut().for_each(|host| host.1 = port);
            }
            "sslmode" => self.ssl_mode = choice(option, &value, &SSL_MODES)?,
            "sslrootcert" => self.authorities = Some(value.into()),
            "channel_binding" => self.binding = choice(option, &value, &BINDINGS)?,
            "connect_timeout" => match value.parse() {
                Ok(seconds @ 1..=3600) => self.connect_timeout = Duration::from_secs(seconds),
                _ => stop!("connect_timeout must be from 1 to 3600 seconds"),
            },
            _ if UNSUPPORTED.split(' ').any(|name| name == option) => {
                stop!("the URL's option {option} is not supported")
            }
            _ => stop!(
                "the URL's options may be sslmode, sslrootcert, channel_binding, connect_timeout, \
                 host, port, user, password and dbname"
            ),
        }
        Ok(())
    }

    /// Tells a program that uses libpq the same, where other users can't read it.
    pub(crate) fn environment(&self) -> Vec<(&'static str, String)> {
        let (host, port) = &self.hosts[0];
        let mut variables = vec![
            ("PGHOST", host.clone()),
            ("PGPORT", port.to_string()),
            ("PGUSER", self.user.clone()),
            ("PGDATABASE", self.database.clone()),
            ("PGSSLMODE", name_of(self.ssl_mode, &SSL_MODES).into()),
            ("PGCHANNELBINDING", name_of(self.binding, &BINDINGS).into()),
        ];
        variables.extend(self.password.iter().map(|it| ("PGPASSWORD", it.clone())));
        variables
            .extend(self.authorities.iter().map(|it| ("PGSSLROOTCERT", it.display().to_string())));
        variables
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_is_read_as_libpq_reads_it() {
        let address =
            Address::parse("postgres://a%20b:p%2F:@w@[::1]:7,two/d%C3%A9?sslmode=require\n")
                .unwrap();
        assert_eq!(address.hosts, [("::1".into(), 7), ("two".into(), 5432)]);
        assert_eq!((&*address.user, &*address.database), ("a b", "dé"));
        assert_eq!(
            (address.password.unwrap(), address.ssl_mode),
            ("p/:@w".into(), SslMode::Require)
        );
        let local = Address::parse("postgresql:///?host=/run/postgresql&user=ann&port=9").unwrap();
        assert_eq!(
            (local.hosts, local.database),
            (vec![("/run/postgresql".into(), 9)], "ann".into())
        );
    }

    #[test]
    fn a_bad_url_is_refused_without_showing_its_password() {
        for (url, words) in [
            ("host=a password=secret", "must be a URL"),
            ("postgresql://a:secret/x@host/db", "%2F"),
            ("postgresql://a:secret?x@host/db", "%3F"),
            ("postgresql://a:1?secret@host/db", "options may be"),
            ("postgresql://a:secret%00@host", "not text"),
            ("postgresql://:secret@host", "a user and a host"),
            ("postgresql://a:secret@host?sslcert=me.pem", "sslcert is not supported"),
            ("postgresql://a:secret@host?sslmode=verify-ca", "or verify-full"),
            ("postgresql://a:secret@host?sslmode=verify-full", "go together"),
        ] {
            let message = Address::parse(url).err().expect(url).to_string();
            assert!(message.contains(words) && !message.contains("secret"), "{url}: {message}");
        }
    }
}
