//! Addresses and networks: `inet` and `cidr`.
//!
//! A value is a [`Value::Bytea`] that sorts as they do: the width in bits, the network, the length of
//! its prefix, and then the whole address.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::error::invalid_input;
use crate::{Result, Type, Value, sql_error};

const V4: u8 = 32;
const V6: u8 = 128;
/// The wire format's numbers for the families.
const FAMILIES: [(u8, u8); 2] = [(2, V4), (3, V6)];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Inet {
    pub address: u128,
    /// How many bits an address of its family has.
    pub width: u8,
    /// How many of those name the network.
    pub prefix: u8,
}

impl Inet {
    pub fn of(sortable: &[u8]) -> Self {
        let (head, address) = sortable.split_at(sortable.len() / 2 + 1);
        Self { address: number(address), width: head[0], prefix: head[head.len() - 1] }
    }

    pub fn is_v4(self) -> bool {
        self.width == V4
    }

    /// The highest address of its family.
    pub fn all_ones(self) -> u128 {
        u128::MAX >> (V6 - self.width)
    }

    pub fn host_mask(self) -> u128 {
        self.all_ones().unbounded_shr(self.prefix.into())
    }

    pub fn network(self) -> Self {
        Self { address: self.address & !self.host_mask(), ..self }
    }

    /// Whether the other is its network, or a part of that.
    pub fn contains(self, other: Self) -> bool {
        self.width == other.width
            && self.prefix <= other.prefix
            && self.address ^ other.address <= self.host_mask()
    }

    fn bytes(self) -> impl Iterator<Item = u8> {
        self.address.to_be_bytes().into_iter().skip(usize::from(V6 - self.width) / 8)
    }

    pub fn parse(ty: Type, text: &str) -> Result<Self> {
        let read = || {
            let (address, prefix) = match text.split_once('/') {
                Some((address, prefix)) => (address, Some(prefix)),
                None => (text, None),
            };
            let read = match address.contains(':') {
                true => parse_v6(address, prefix)?,
                false => parse_v4(ty, address, prefix)?,
            };
            Some(read).filter(|it| it.prefix <= it.width)
        };
        let read = read().ok_or_else(|| invalid_input(ty, text))?;
        if ty == Type::Cidr && read != read.network() {
            return Err(sql_error!(INVALID_TEXT_REPRESENTATION, "invalid cidr value: \"{text}\"")
                .with_detail("Value has bits set to right of mask."));
        }
        Ok(read)
    }

    pub fn parse_binary(ty: Type, bytes: &[u8]) -> Option<Self> {
        let (&[family, prefix, _, length], address) = bytes.split_first_chunk()?;
        let (_, width) = FAMILIES.into_iter().find(|(code, _)| *code == family)?;
        let fits = prefix <= width && length == width / 8 && address.len() == usize::from(length);
        let read = fits.then(|| Self { address: number(address), width, prefix })?;
        (ty == Type::Inet || read == read.network()).then_some(read)
    }

    pub fn write_binary(self, ty: Type, out: &mut Vec<u8>) {
        let (family, _) = FAMILIES[usize::from(!self.is_v4())];
        out.extend([family, self.prefix, u8::from(ty == Type::Cidr), self.width / 8]);
        out.extend(self.bytes());
    }

    /// The address without its prefix.
    pub fn host(self) -> String {
        let last_four = Ipv4Addr::from(self.address as u32);
        match self.address {
            _ if self.is_v4() => last_four.to_string(),
            0x1_0000..=0xFFFF_FFFF => format!("::{last_four}"),
            address => Ipv6Addr::from(address).to_string(),
        }
    }

    /// An `inet` leaves out the prefix of a single host.
    pub fn to_text(self, ty: Type) -> String {
        match ty == Type::Inet && self.prefix == self.width {
            true => self.host(),
            false => format!("{}/{}", self.host(), self.prefix),
        }
    }

    /// A network, without the parts of its address that lie beyond the prefix.
    pub fn abbreviated(self) -> String {
        let (prefix, bytes) = (usize::from(self.prefix), Vec::from_iter(self.bytes()));
        let dotted = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(u8::to_string)).join(".");
        if self.is_v4() {
            return format!("{}/{prefix}", dotted(&bytes[..prefix.div_ceil(8).max(1)]));
        }
        let groups = &Ipv6Addr::from(self.address).segments()[..prefix.div_ceil(16).max(2)];
        let hex =
            |groups: &[u16]| Vec::from_iter(groups.iter().map(|it| format!("{it:x}"))).join(":");
        let zeros_from = |at: usize| groups[at..].iter().take_while(|it| **it == 0).count();
        let start = (0..groups.len()).rev().max_by_key(|at| zeros_from(*at)).unwrap_or(0);
        let last_four = || dotted(&bytes[12..prefix.div_ceil(8).max(14)]);
        let address = match (start, zeros_from(start), groups) {
            (_, 0, _) => hex(groups),
            (0, 5, [_, _, _, _, _, 0xFFFF, _, ..]) => format!("::ffff:{}", last_four()),
            (0, 6, [_, _, _, _, _, _, _, ..]) => format!("::{}", last_four()),
            (_, zeros, _) => {
                format!("{}::{}", hex(&groups[..start]), hex(&groups[start + zeros..]))
            }
        };
        format!("{address}/{prefix}")
    }
}

fn number(bytes: &[u8]) -> u128 {
    bytes.iter().fold(0, |number, &byte| number << 8 | u128::from(byte))
}

fn decimal(digits: &str) -> Option<u8> {
    digits.parse().ok().filter(|_| !digits.starts_with('+'))
}

fn parse_v4(ty: Type, address: &str, prefix: Option<&str>) -> Option<Inet> {
    let is_network = ty == Type::Cidr;
    let mut bytes: Vec<u8> = match address.strip_prefix("0x").or(address.strip_prefix("0X")) {
        Some(digits) if is_network && (1..=8).contains(&digits.len()) => {
            let digit = |it: Option<&u8>| it.map_or(Some(0), |it| char::from(*it).to_digit(16));
            let byte = |pair: &[u8]| Some((digit(pair.first())? << 4 | digit(pair.get(1))?) as u8);
            digits.as_bytes().chunks(2).map(byte).collect::<Option<_>>()?
        }
        _ => {
            let address = address.strip_suffix('.').filter(|_| !is_network).unwrap_or(address);
            address.splitn(4, '.').map(decimal).collect::<Option<_>>()?
        }
    };
    let given = 8 * bytes.len() as u8;
    let prefix = match (prefix, bytes[0]) {
        (Some(digits), _) => decimal(digits)?,
        (None, _) if !is_network => V4,
        // That of the address's class, unless more of it is written.
        (None, 224) if given == 8 => 4,
        (None, 240..) => V4,
        (None, 192..224) => given.max(24),
        (None, 128..192) => given.max(16),
        (None, _) => given,
    };
    bytes.resize(4, 0);
    (is_network || prefix < given + 8).then(|| Inet { address: number(&bytes), width: V4, prefix })
}

fn parse_v6(address: &str, prefix: Option<&str>) -> Option<Inet> {
    let prefix =
        prefix.map_or(Some(V6), |digits| decimal(digits).filter(|it| it.to_string() == digits))?;
    // A dotted ending may stop short.
    let filling = match address.matches('.').count() {
        dots @ (1 | 2) => ".0".repeat(3 - dots),
        _ => String::new(),
    };
    let address: Ipv6Addr = [address, &filling].concat().parse().ok()?;
    Some(Inet { address: address.into(), width: V6, prefix })
}

impl From<Inet> for Value {
    fn from(inet: Inet) -> Self {
        let network = [inet.width].into_iter().chain(inet.network().bytes());
        Value::Bytea(network.chain([inet.prefix]).chain(inet.bytes()).collect())
    }
}

impl From<IpAddr> for Value {
    fn from(host: IpAddr) -> Self {
        let (address, width) = match host.to_canonical() {
            IpAddr::V4(address) => (u32::from(address).into(), V4),
            IpAddr::V6(address) => (address.into(), V6),
        };
        Inet { address, width, prefix: width }.into()
    }
}
