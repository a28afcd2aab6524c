//! `baton backup` and `baton restore`.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};

use baton_backup::Time;
use rustix::process::Signal;
use tempfile::TempDir;

use crate::bank::{self, Bank, Transfer};
use crate::bucket::Bucket;
use crate::harness::{
    Cluster, Process, assert_advises, baton, eventually, free_address, get, number, output,
    port_for_up,
};

fn backup(cluster: &Cluster, to: impl AsRef<Path>) -> Command {
    let mut command = baton(&format!("backup --storage {} --to", cluster.storage));
    command.arg(to.as_ref());
    command
}

fn restore(from: impl AsRef<Path>, dir: &Path) -> Command {
    let mut command = baton("restore --from");
    command.arg(from.as_ref()).arg("--dir").arg(dir);
    command
}

/// Checks that `restored` holds the transfers of one moment within `during`.
fn check_restored(restored: &Cluster, transfers: &[Transfer], during: [Instant; 2]) {
    let mut client = restored.connect(0);
    let ledger = bank::balanced_ledger(&mut client);
    let (held, left_out): (Vec<_>, Vec<_>) = transfers.iter().partition(|t| ledger.contains(&t.id));
    assert_eq!(held.len(), ledger.len());
    let latest_held = held.iter().map(|transfer| transfer.began).max().unwrap();
    let first_left_out =
        left_out.iter().filter(|t| t.is_confirmed()).map(|t| t.ended).min().unwrap();
    assert!(latest_held.max(during[0]) <= first_left_out.min(during[1]));

    bank::check_outcomes(&mut client, transfers, &ledger);
    let next_id = number(&mut client, "SELECT pg_current_xact_id()::text::bigint");
    assert!(transfers.iter().all(|transfer| transfer.id < next_id), "an ID is issued again");
    assert!(restored.operate("check").ends_with("sound\n"));
}

#[test]
fn a_backup_under_load_and_through_crashes_restores_to_balanced_books_on_three_mirrors() {
    back_up_and_restore(Cluster::plan(3), Cluster::plan(2).with_three_mirrors());
}

#[test]
fn a_backup_of_three_mirrors_under_load_and_through_crashes_restores_to_one_server() {
    back_up_and_restore(Cluster::plan(3).with_three_mirrors(), Cluster::plan(2));
}

fn back_up_and_restore(mut cluster: Cluster, mut restored: Cluster) {
    cluster.start_all();
    let (bank, bucket) = (Bank::open(&cluster), Bucket::start());
    // A node that leaves stores its blocks, so there are some to copy.
    cluster.stop_node(0, Signal::TERM);
    cluster.start_node(0);
    let began = Instant::now();
    // The store takes no object, so the backup is under way until the node is back.
    let stall = bucket.stall_puts();
    let running = Process::start(bucket.offer_to(&mut backup(&cluster, "s3://ledger/a/monday")));
    eventually("the backup to reach the store", || (bucket.puts() > 0).then_some(()));
    cluster.stop_node(1, Signal::KILL);
    bank.work();
    cluster.start_node(1);
    cluster.await_health(1, 200);
    cluster.kill_mirror(0);
    cluster.start_mirror(0);
    bank.work();
    drop(stall);
    assert!(running.wait().success());
    let ended = Instant::now();
    assert!(bucket.names().iter().all(|name| name.starts_with("a/monday/")));

    // The original goes on, and with a life that the backup knows nothing of.
    cluster.stop_node(0, Signal::KILL);
    cluster.start_node(0);
    cluster.await_health(0, 200);
    bank.work();
    let transfers = bank.close();
    drop(cluster);

    output(bucket.offer_to(&mut restore("s3://ledger/a/monday", &restored.folder())));
    restored.start_all();
    check_restored(&restored, &transfers, [began, ended]);
}

#[test]
fn an_archive_under_load_and_through_a_crash_restores_the_second_before_a_wrong_delete() {
    let (mut cluster, mut restored) = (Cluster::start(3), Cluster::plan(1));
    let (bank, bucket, http) = (Bank::open(&cluster), Bucket::start(), free_address());
    let run = |words: String| {
        let mut command = baton(&words);
        bucket.offer_to(&mut command);
        command
    };
    let archive = format!("archive --storage {} --to s3://ledger/a --http {http}", cluster.storage);
    let archive = Process::start(&mut run(archive));
    eventually("a first moment", || get(&http, "/health", "").filter(|(code, _)| *code == 200));
    cluster.stop_node(1, Signal::KILL);
    bank.work();

    // A loaded machine may leave gaps, so the time is one that the archive has named.
    let (began, least) = (Instant::now(), Time::before(SystemTime::now() + Duration::from_secs(1)));
    let verify = "restore --from s3://ledger/a --verify-only";
    let time = eventually("a later moment", || {
        let report = output(&mut run(verify.into()));
        let named: Time = report.split([' ', ',']).find_map(|word| word.parse().ok()).unwrap();
        let time = Time(named.0 + 1);
        let is_there = || run(format!("{verify} --time {time}")).output().unwrap().status.success();
        (time > least && is_there()).then_some(time)
    });
    let ended = Instant::now();
    bank.work();
    let transfers = bank.close();
    cluster.connect(0).batch_execute("DELETE FROM ledger").unwrap();
    assert!(archive.stop(Signal::TERM).success());
    drop(cluster);

    for (time, advice) in [
        ("2001-01-01T00:00:00Z", "the archive begins at"),
        ("2999-01-01T00:00:00+02", "the archive ends at"),
        ("2027-01-01T00:00:00", "with its offset"),
    ] {
        assert_advises(&mut run(format!("{verify} --time {time}")), advice);
    }
    output(run(format!("restore --from s3://ledger/a --time {time} --dir")).arg(restored.folder()));
    restored.start_all();
    check_restored(&restored, &transfers, [began, ended]);
}

#[test]
fn a_cluster_without_nodes_is_backed_up_and_its_restore_can_be_backed_up_again() {
    let (mut cluster, places) = (Cluster::start(1), TempDir::new().unwrap());
    cluster.connect(0).batch_execute("CREATE TABLE t AS SELECT 42::bigint AS n").unwrap();
    cluster.stop_node(0, Signal::KILL);
    for name in ["first", "second"] {
        output(&mut backup(&cluster, places.path().join(name)));
        cluster = Cluster::plan(2);
        output(&mut restore(places.path().join(name), &cluster.folder()));
        cluster.start_all();
        assert_eq!(number(&mut cluster.connect(1), "SELECT n FROM t"), 42);
    }
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

#[test]
fn a_check_mends_a_damaged_free_block_that_stopped_a_backup() {
    const BLOCK: usize = 8192;
    let (mut cluster, scratch) = (Cluster::start(1), TempDir::new().unwrap());
    let mut client = cluster.connect(0);
    let mut run = |text: &str| client.batch_execute(text).unwrap();
    run("CREATE TABLE kept AS SELECT 7::bigint AS n");
    run("CREATE TABLE gone AS SELECT 'to be freed' FROM generate_series(1, 100000)");
    run("CHECKPOINT");
    let file = cluster.folder().join("blocks/0000000000000000");
    let has_rows = |block: &[u8]| block.windows(11).any(|it| it == b"to be freed");
    let victim =
        eventually("its blocks", || fs::read(&file).unwrap().chunks(BLOCK).position(has_rows));
    run("DROP TABLE gone");
    run("VACUUM FULL kept");
    // A restart would repair the block from the latest batches of writes.
    for _ in 0..8 {
        run("UPDATE kept SET n = n");
        run("CHECKPOINT");
    }
    cluster.stop_node(0, Signal::TERM);
    cluster.kill_mirror(0);
    let blocks = fs::OpenOptions::new().write(true).open(&file).unwrap();
    blocks.write_all_at(b"rot", (victim * BLOCK + 100) as u64).unwrap();
    cluster.start_all();

    assert_advises(&mut backup(&cluster, scratch.path().join("first")), "run `baton check`");
    let check = baton(&format!("check --storage {}", cluster.storage)).output().unwrap();
    let report = String::from_utf8_lossy(&check.stdout);
    assert!(report.contains(&format!("block {victim} has been written again")), "{report}");
    assert!(!check.status.success(), "the operator must hear of a disk that rots");
    assert!(cluster.operate("check").ends_with("sound\n"));
    output(&mut backup(&cluster, scratch.path().join("second")));
    let mut restored = Cluster::plan(1);
    output(&mut restore(scratch.path().join("second"), &restored.folder()));
    restored.start_all();
    assert_eq!(number(&mut restored.connect(0), "SELECT n FROM kept"), 7);
    assert!(restored.operate("check").ends_with("sound\n"));
}

#[test]
fn a_damaged_partial_or_newer_backup_is_refused_and_leaves_no_database() {
    let (mut cluster, scratch) = (Cluster::start(1), TempDir::new().unwrap());
    let (place, dir) = (scratch.path().join("backup"), scratch.path().join("restored"));
    Bank::open(&cluster).close();
    cluster.stop_node(0, Signal::TERM);
    cluster.start_node(0);
    cluster.await_health(0, 200);
    cluster.connect(0).batch_execute("DELETE FROM ledger").unwrap();
    output(&mut backup(&cluster, &place));
    assert_advises(&mut backup(&cluster, &place), "is not empty");
    let verify = || {
        let mut command = baton("restore --verify-only --from");
        command.arg(&place);
        command
    };
    let refuses = |file: &Path, spoiled: Option<&[u8]>, advice| {
        let sound = fs::read(file).unwrap();
        spoiled.map_or_else(|| fs::remove_file(file), |bytes| fs::write(file, bytes)).unwrap();
        assert_advises(&mut verify(), advice);
        assert_advises(&mut restore(&place, &dir), advice);
        if dir.exists() {
            let mut storage = baton(&format!("storage --listen {} --dir", free_address()));
            assert_advises(storage.arg(&dir), "did not finish; run `baton restore` again");
        }
        fs::write(file, sound).unwrap();
    };

    let manifest = place.join("manifest.json");
    let text = fs::read_to_string(&manifest).unwrap();
    let edited = |from, to| text.replacen(from, to, 1).into_bytes();
    refuses(&manifest, None, "an unfinished one");
    refuses(&manifest, Some(&text.as_bytes()[..40]), "manifest.json cannot be read");
    refuses(&manifest, Some(&edited("\"clock\":", "\"clock\":1")), "fails its checksum");
    refuses(&manifest, Some(&edited("\"format\":4", "\"format\":5")), "has format 5");
    refuses(&manifest, Some(&edited("\"level\":", "\"level\":9")), "this program is too old");
    let objects = Vec::from_iter(files(&place).into_iter().filter(|file| *file != manifest));
    for kind in ["blocks", "changes"] {
        let object = objects.iter().find(|file| file.parent().unwrap().ends_with(kind)).unwrap();
        let mut bytes = fs::read(object).unwrap();
        refuses(object, None, "is missing");
        refuses(object, Some(&bytes[1..]), "bytes, not");
        *bytes.last_mut().unwrap() ^= 1;
        refuses(object, Some(&bytes), "fails its checksum");
    }

    assert!(output(&mut verify()).contains("is sound"));
    assert_advises(&mut restore(scratch.path().join("nothing"), &dir), "there is no backup");
    assert_advises(&mut restore(&place, &cluster.folder()), "is not empty");
    output(&mut restore(&place, &dir));
}

#[test]
fn a_store_is_not_called_without_credentials_and_its_refusals_take_one_line() {
    let (cluster, bucket) = (Cluster::start(1), Bucket::start());
    let to = |place: &str| {
        let mut command = backup(&cluster, place);
        bucket.offer_to(&mut command);
        command
    };
    for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
        assert_advises(to("s3://ledger/a").env_remove(name), "set AWS_ACCESS_KEY_ID and");
    }
    assert_eq!(bucket.requests(), 0);
    assert_advises(to("s3://ledger/a").env("AWS_ACCESS_KEY_ID", "other"), "InvalidAccessKeyId");
    assert_advises(&mut to("s3://other/a"), "NoSuchBucket");
    assert_advises(&mut to("ftp://ledger/a"), "s3://BUCKET/PREFIX");
}

#[test]
fn a_request_that_the_store_never_answers_is_sent_again() {
    let (cluster, bucket) = (Cluster::start(1), Bucket::start());
    bucket.ignore_a_request();
    output(bucket.offer_to(&mut backup(&cluster, "s3://ledger/monday")));
    output(bucket.offer_to(&mut baton("restore --verify-only --from s3://ledger/monday")));
}

#[test]
fn a_backup_sends_an_upload_again_that_paused_or_was_damaged() {
    let (cluster, bucket) = (Cluster::start(1), Bucket::start());
    bucket.refuse_puts(&["RequestTimeout", "BadDigest"]);
    let words = format!("backup --storage {} --to s3://ledger/monday", cluster.storage);
    output(bucket.offer_to(&mut baton(&words)));
    output(bucket.offer_to(&mut baton("restore --verify-only --from s3://ledger/monday")));
}

#[test]
fn a_backup_sends_an_upload_again_unless_the_refusal_is_final() {
    let (cluster, bucket) = (Cluster::start(1), Bucket::start());
    bucket.refuse_puts(&["OperationAborted", "KMS.ThrottlingException"]);
    output(bucket.offer_to(&mut backup(&cluster, "s3://ledger/monday")));
    output(bucket.offer_to(&mut baton("restore --verify-only --from s3://ledger/monday")));
    bucket.refuse_puts(&["ExpiredToken"]);
    assert_advises(bucket.offer_to(&mut backup(&cluster, "s3://ledger/tuesday")), "ExpiredToken");
}

#[test]
fn the_mark_of_a_killed_restore_governs_its_whole_folder() {
    let (cluster, scratch) = (Cluster::start(1), TempDir::new().unwrap());
    let (place, dir) = (scratch.path().join("backup"), scratch.path().join("restored"));
    output(&mut backup(&cluster, &place));
    let mark = || fs::write(dir.join("restore-unfinished"), "").unwrap();
    let is_refused_by_up = || {
        let mut up = baton(&format!("up --port {} --dir", port_for_up()));
        !Process::start(up.arg(&dir)).wait().success()
    };

    // A kill at the very end, when the block servers' folders are finished.
    output(restore(&place, &dir).args(["--block-servers", "3"]));
    mark();
    output(restore(&place, &dir).args(["--block-servers", "3"]));
    mark();
    output(&mut restore(&place, &dir));
    assert!(!dir.join("blocks1").exists() && !dir.join("block-servers").exists());

    // A second database within the folder.
    fs::create_dir_all(dir.join("storage/blocks")).unwrap();
    assert!(is_refused_by_up());
    mark();
    assert_advises(&mut restore(&place, &dir), "is not empty");

    // A kill at the very start.
    fs::remove_dir_all(&dir).unwrap();
    fs::create_dir(&dir).unwrap();
    mark();
    assert!(is_refused_by_up());
    output(&mut restore(&place, &dir));
}

#[test]
fn a_listing_that_is_cut_short_is_asked_for_again() {
    let (cluster, bucket) = (Cluster::start(1), Bucket::start());
    bucket.cut_listings();
    output(bucket.offer_to(&mut backup(&cluster, "s3://ledger/monday")));
    output(bucket.offer_to(&mut baton("restore --verify-only --from s3://ledger/monday")));
}

#[test]
fn a_false_page_is_asked_for_again_and_a_listing_that_cannot_go_on_is_refused() {
    let (cluster, bucket) = (Cluster::start(1), Bucket::start());
    output(bucket.offer_to(backup(&cluster, "s3://ledger/a").arg("--incremental")));
    // Releases up to 0.8 wrote no pointers, so there the pages alone can show it.
    bucket.remove_all("/last/");
    let mut verify = baton("restore --verify-only --from s3://ledger/a");
    bucket.list_moments_as(&["<html><body>Please wait</body></html>", "<Error/>"]);
    output(bucket.offer_to(&mut verify));
    bucket
        .list_moments_as(&["<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"]);
    assert_advises(&mut verify, "lacks ListObjectsV2");
}

#[test]
fn a_read_that_paused_is_sent_again() {
    let (cluster, bucket) = (Cluster::start(1), Bucket::start());
    output(bucket.offer_to(&mut backup(&cluster, "s3://ledger/monday")));
    bucket.refuse_reads("RequestTimeout");
    output(bucket.offer_to(&mut baton("restore --verify-only --from s3://ledger/monday")));
}

#[test]
fn a_backup_in_the_clear_never_goes_to_a_proxy() {
    let (cluster, bucket, proxy) = (Cluster::start(1), Bucket::start(), Bucket::start());
    for (variable, host) in [("http_proxy", "127.0.0.1"), ("ALL_PROXY", "localhost")] {
        let mut command = backup(&cluster, format!("s3://ledger/{variable}"));
        bucket.offer_to(&mut command).env_remove("NO_PROXY").env_remove("no_proxy");
        command.env("AWS_ENDPOINT_URL", bucket.endpoint.replace("127.0.0.1", host));
        output(command.env(variable, &proxy.endpoint));
    }
    assert_eq!(proxy.requests(), 0);
}

#[test]
fn the_endpoint_for_s3_goes_before_the_general_one_and_the_default_region_counts() {
    let (cluster, bucket, general) = (Cluster::start(1), Bucket::start(), Bucket::start());
    let mut command = backup(&cluster, "s3://ledger/monday");
    general.offer_to(&mut command).env("AWS_ENDPOINT_URL_S3", &bucket.endpoint);
    output(command.env_remove("AWS_REGION").env("AWS_DEFAULT_REGION", "eu-north-1"));
    assert_eq!(general.requests(), 0);
    assert!(bucket.last_authorization().contains("/eu-north-1/s3/"));
}

#[test]
fn a_new_folder_of_a_bucket_and_a_new_disk_are_empty_places() {
    let (cluster, bucket, disk) = (Cluster::start(1), Bucket::start(), TempDir::new().unwrap());
    bucket.mark_folder("monday");
    let to_bucket = || {
        let mut command = backup(&cluster, "s3://ledger/monday");
        bucket.offer_to(&mut command);
        command
    };
    output(&mut to_bucket());
    assert_advises(&mut to_bucket(), "is not empty");

    fs::create_dir(disk.path().join("lost+found")).unwrap();
    fs::write(disk.path().join("lost+found/inode"), "").unwrap();
    output(&mut backup(&cluster, disk.path()));
    fs::remove_file(disk.path().join("manifest.json")).unwrap();
    assert_advises(&mut backup(&cluster, disk.path()), "is not empty");
}
