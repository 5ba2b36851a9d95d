//! A link code as a QR code on a terminal.

use qrcode::render::unicode::Dense1x2;
use qrcode::{EcLevel, QrCode};
use sorrel_client::LinkCode;

use crate::output::print_note;

/// Draws `code` on standard error, if that is a terminal.
pub fn print_qr_code(code: &LinkCode) {
    if let Some((row_count, column_count)) = console::Term::stderr().size_checked() {
        let drawing = render_qr_code(&code.to_string(), row_count.into(), column_count.into());
        match drawing {
            Ok(drawing) => print_note(format_args!("{drawing}")),
            Err(error) => print_note(format_args!("no QR code is shown: {error}")),
        }
    }
}

/// Fails unless the whole code fits the terminal, because a wrapped or cut one cannot be scanned.
fn render_qr_code(text: &str, row_count: usize, column_count: usize) -> anyhow::Result<String> {
    // A screen has no damage to correct, so the lowest level gives the smallest code.
    let code = QrCode::with_error_correction_level(text, EcLevel::L)?;
    let drawing = code.render::<Dense1x2>().build();
    let lines: Vec<_> = drawing.lines().collect();
    let (width, height) = (lines[0].chars().count(), lines.len());
    anyhow::ensure!(
        width <= column_count && height < row_count,
        "it needs a terminal of {width} columns and {} rows",
        height + 1
    );
    // Black on white, whatever the terminal's theme.
    let lines = lines
        .iter()
        .map(|line| format!("\x1b[30;107m{line}\x1b[0m"));
    Ok(lines.collect::<Vec<_>>().join("\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn renders_only_code_that_fits_terminal() {
        let drawing = render_qr_code("SORREL", 16, 29).unwrap();
        assert_eq!(drawing.lines().count(), 15);
        assert!(drawing.contains("    █▀▀▀▀▀█ "), "{drawing}");

        for (row_count, column_count) in [(15, 29), (16, 28)] {
            let error = render_qr_code("SORREL", row_count, column_count).unwrap_err();
            assert_eq!(
                error.to_string(),
                "it needs a terminal of 29 columns and 16 rows"
            );
        }
    }
}
