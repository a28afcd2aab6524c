//! A block server's `--http` port.

use baton_http::{Exposition, Response};
use baton_storage::BlockServerFigures;

pub fn respond(path: &str, figures: Option<BlockServerFigures>) -> Response {
    let trouble = match &figures {
        None => Some("this server has yet to be admitted; its log says what it waits for"),
        Some(figures) if !figures.is_in_touch => {
            Some("the root does not answer, so this server takes no writes")
        }
        Some(figures) if figures.condition.is_disk_full => Some("this server's disk is full"),
        Some(_) => None,
    };
    match (path, trouble) {
        ("/health", Some(trouble)) => Response::text("503 Service Unavailable", trouble),
        ("/health", None) => Response::text("200 OK", "ok"),
        ("/metrics", _) => {
            let mut text = Exposition::default();
            text.figure("blocks_healthy", "1 while /health answers 200", trouble.is_none().into());
            figures.inspect(|figures| describe(figures, &mut text));
            Response::metrics(text.into())
        }
        _ => Response::text("404 Not Found", "try /health or /metrics"),
    }
}

fn describe(figures: &BlockServerFigures, text: &mut Exposition) {
    let condition = &figures.condition;
    for (name, help, value) in [
        ("map", "The number of its newest map", figures.map),
        ("slices", "Slices that it serves", figures.slices as u64),
        ("slices_arriving", "Slices that are moving to it", figures.slices_arriving as u64),
        ("slices_leaving", "Slices that are moving away", figures.slices_leaving as u64),
        (
            "slices_behind",
            "Slices in which it may lack confirmed writes",
            condition.slices_behind.into(),
        ),
        (
            "damaged",
            "Damaged blocks that it has found and not mended",
            condition.damaged_blocks.into(),
        ),
        ("used_bytes", "The room that its blocks take", condition.block_bytes),
        ("free_bytes", "The room left on its disk", condition.free_bytes),
        ("reads_total", "Blocks that nodes have asked for", figures.blocks_read),
        ("writes_total", "Blocks that nodes have sent", figures.blocks_written),
        ("copied_total", "Blocks fetched from other block servers", figures.blocks_copied),
        ("batches_total", "Batches of writes that its folder has stored", figures.batches),
        ("check_ins_total", "Check-ins with the root", figures.check_ins),
    ] {
        text.figure(&format!("blocks_{name}"), help, value);
    }
}
