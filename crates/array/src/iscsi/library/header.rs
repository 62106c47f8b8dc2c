//! Checks our declarations against libiscsi's own headers, by having a C++ compiler assert them.

use std::io::Write;
use std::mem::offset_of;
use std::process::{Command, Stdio};

use super::*;

/// `shape(f)` spells a function's result and arguments as one letter each, so that types which are
/// passed alike, such as an `int` and an enum, compare equal.
const PRELUDE: &str = r#"
#include <cstddef>
#include <string_view>
#include <type_traits>
#include <iscsi/iscsi.h>
#include <iscsi/scsi-lowlevel.h>

template <class T> constexpr char letter() {
    if constexpr (std::is_void_v<T>) return 'v';
    else if constexpr (std::is_pointer_v<T>) return 'p';
    else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) return '0' + sizeof(T);
    else return '?';
}
template <class... T> constexpr char letters[] = {letter<T>()..., 0};
template <class R, class... A> constexpr std::string_view shape(R (*)(A...)) {
    return letters<R, A...>;
}
"#;

/// The same letter for one of our types.
fn letter(rust_type: &str) -> char {
    match rust_type {
        "" => 'v',
        "c_int" | "u32" => '4',
        "usize" | "u64" => '8',
        "Handle" | "Callback" => 'p',
        pointer if pointer.starts_with('*') => 'p',
        other => panic!("say here how C passes a {other}"),
    }
}

/// Returns the compiler's complaints if any of the C++ `conditions` is false.
fn check(conditions: impl IntoIterator<Item = String>) -> Result<(), String> {
    let asserts = conditions.into_iter().map(|it| format!("static_assert({it});\n"));
    let source = PRELUDE.to_owned() + &asserts.collect::<String>();
    let mut compiler = Command::new("c++")
        .args(["-std=c++17", "-fsyntax-only", "-x", "c++", "-"])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .expect("c++ is installed: run `make deps`");
    compiler.stdin.take().unwrap().write_all(source.as_bytes()).unwrap();
    let output = compiler.wait_with_output().unwrap();
    let complaints = String::from_utf8_lossy(&output.stderr);
    output.status.success().then_some(()).ok_or_else(|| format!("{complaints}in:\n{source}"))
}

fn assert_all(conditions: impl IntoIterator<Item = String>) {
    if let Err(complaints) = check(conditions) {
        panic!("libiscsi-dev disagrees, or is missing and `make deps` installs it: {complaints}");
    }
}

#[test]
fn each_field_that_we_read_has_the_headers_offset_and_size() {
    fn size_of_field<T>(_: fn(&Task) -> T) -> usize {
        size_of::<T>()
    }
    macro_rules! field {
        ($ours:ident, $theirs:literal) => {
            format!(
                "offsetof(scsi_task, {0}) == {1} && sizeof(((scsi_task *)0)->{0}) == {2}",
                $theirs,
                offset_of!(Task, $ours),
                size_of_field(|task| task.$ours),
            )
        };
    }
    assert_all([
        field!(residual_status, "residual_status"),
        field!(residual, "residual"),
        field!(sense_key, "sense.key"),
        field!(sense_code, "sense.ascq"),
        format!("sizeof(scsi_task) >= {}", size_of::<Task>()),
        format!("alignof(scsi_task) == {}", align_of::<Task>()),
    ]);
}

#[test]
fn each_constant_has_the_headers_value() {
    let constants = [
        ("ISCSI_SESSION_NORMAL", SESSION_NORMAL),
        ("ISCSI_HEADER_DIGEST_CRC32C_NONE", DIGEST_CRC32C_OR_NONE),
        ("SCSI_XFER_NONE", TRANSFER_NONE),
        ("SCSI_XFER_READ", TRANSFER_READ),
        ("SCSI_XFER_WRITE", TRANSFER_WRITE),
        ("SCSI_STATUS_REDIRECT", STATUS_REDIRECT),
        ("SCSI_RESIDUAL_UNDERFLOW", RESIDUAL_UNDERFLOW),
    ];
    assert_all(constants.map(|(name, value)| format!("{name} == {value}")));
}

#[test]
fn each_function_takes_and_returns_what_the_header_says() {
    let functions = SIGNATURES.iter().map(|(name, arguments, result)| {
        let shape: String = [result].into_iter().chain(*arguments).map(|it| letter(it)).collect();
        format!("shape({name}) == \"{shape}\"")
    });
    assert_all(functions.chain([r#"shape(iscsi_command_cb()) == "vp4pp""#.to_owned()]));
}

#[test]
fn a_declaration_that_is_wrong_is_noticed() {
    assert!(check([r#"shape(iscsi_get_fd) == "4p""#.to_owned()]).is_ok());
    assert!(check([r#"shape(iscsi_get_fd) == "4p4""#.to_owned()]).is_err());
}
