//! Stored samples of a type with a binary encoding.
//!
//! A sample is three lines and a blank one: the enum variants that it is the first to cover, its
//! value in RON, and its encoding. RON names each field and variant, so a reordering changes the
//! value even where the bytes still decode.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;

use data_encoding::HEXLOWER;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sorrel_wire::codec;

use crate::generator::Generator;
use crate::{CREATE_VARIABLE, FixedValue, Fixtures};

/// How the values of a type become bytes.
pub struct Encoding<T> {
    /// Encodes a value.
    pub encode: fn(&T) -> Vec<u8>,
    /// Returns `None` for malformed bytes.
    pub decode: fn(&[u8]) -> Option<T>,
}

impl Fixtures {
    /// Asserts that each sample in the stored file `name` decodes to its stored value and encodes to
    /// the same bytes, and that the samples cover every enum variant that `T` can contain.
    ///
    /// Creation appends samples for the variants that have none.
    pub fn assert_samples<T: Serialize + DeserializeOwned>(&self, name: &str) {
        self.assert_samples_with::<T>(name, &[]);
    }

    /// [`Self::assert_samples`] for a type that contains structs which reject arbitrary fields.
    pub fn assert_samples_with<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        fixed_values: &[FixedValue],
    ) {
        let encoding = Encoding::<T> {
            encode: codec::encode,
            decode: |bytes| codec::decode(bytes).ok(),
        };
        self.assert_encoded_samples(name, fixed_values, &encoding);
    }

    /// [`Self::assert_samples_with`] for another `encoding` than postcard.
    pub fn assert_encoded_samples<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        fixed_values: &[FixedValue],
        encoding: &Encoding<T>,
    ) {
        let create = || format_new_samples(encoding, fixed_values, BTreeSet::new()).into();
        let mut text = String::from_utf8(self.read_file(name, create)).unwrap();
        let mut path = self.directory.join(name);
        // It has the variants that were appended after the release of `name`.
        let supplement_path = path.with_extension("appended.txt");
        if supplement_path.try_exists().unwrap() {
            text += &std::fs::read_to_string(&supplement_path).unwrap();
            path = supplement_path;
        }
        let samples = text.split_terminator("\n\n");
        let covered = samples.flat_map(|sample| check_sample(encoding, name, sample));
        let new_samples = format_new_samples(encoding, fixed_values, covered.collect());
        if !new_samples.is_empty() && !self.is_superseded {
            assert!(
                self.allows_creation,
                "fixture={name} lacks these samples; {CREATE_VARIABLE}=1 appends them:\n{new_samples}"
            );
            let file = File::options().append(true).open(path);
            file.unwrap().write_all(new_samples.as_bytes()).unwrap();
        }
    }
}

/// Returns the variants that `sample` covers.
fn check_sample<T: Serialize + DeserializeOwned>(
    encoding: &Encoding<T>,
    name: &str,
    sample: &str,
) -> Vec<String> {
    let mut lines = sample.lines();
    let [variants, expected_text, hexadecimal] = ["covers ", "value ", "bytes "]
        .map(|prefix| lines.next().unwrap().strip_prefix(prefix).unwrap());
    let context = format!("fixture={name}, sample={variants:?}; see docs/formats.md");
    let bytes = HEXLOWER.decode(hexadecimal.as_bytes()).unwrap();
    let value = (encoding.decode)(&bytes).expect(&context);
    assert_eq!(ron::to_string(&value).unwrap(), expected_text, "{context}");
    assert_eq!((encoding.encode)(&value), bytes, "{context}");
    variants.split(' ').map(str::to_owned).collect()
}

/// Returns samples for the variants that are not in `covered`.
fn format_new_samples<T: Serialize + DeserializeOwned>(
    encoding: &Encoding<T>,
    fixed_values: &[FixedValue],
    mut covered: BTreeSet<String>,
) -> String {
    let mut generator = Generator::new(fixed_values);
    let mut text = String::new();
    while let Some((value, variants)) = generator.generate_value::<T>() {
        let new_variants = Vec::from_iter(&variants - &covered);
        if !new_variants.is_empty() {
            text += &format!(
                "covers {}\nvalue {}\nbytes {}\n\n",
                new_variants.join(" "),
                ron::to_string(&value).unwrap(),
                HEXLOWER.encode(&(encoding.encode)(&value))
            );
            covered.extend(new_variants);
        }
    }
    text
}
