//! A limit on file size stands in for a full disk. It binds the whole process, hence a test file of
//! its own.

use std::sync::{Arc, mpsc};

use onetrip_storage::{Disk, DiskSettings, StorageError};

fn limit_files_to(bytes: libc::rlim_t) {
    let limit = libc::rlimit { rlim_cur: bytes, rlim_max: libc::RLIM_INFINITY };
    // SAFETY: both calls only read their arguments.
    unsafe {
        libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
        assert_eq!(libc::setrlimit(libc::RLIMIT_FSIZE, &limit), 0);
    }
}

#[test]
fn a_full_disk_confirms_nothing_more_and_loses_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (tell, failures) = mpsc::channel();
    let open = || {
        let tell = tell.clone();
        Disk::open(
            dir.path(),
            DiskSettings::new(8 << 20),
            Arc::new(move |error| tell.send(error).unwrap()),
        )
        .unwrap()
    };
    let disk = open();
    limit_files_to(100_000);
    let put = |number: &u32| disk.put(&number.to_string(), &[7; 1000]).is_ok();
    let confirmed = (0..1000).take_while(put).count() as u32;
    limit_files_to(libc::RLIM_INFINITY);
    assert!((1..100).contains(&confirmed));
    assert!(matches!(failures.recv(), Ok(StorageError::Io(_))));
    assert!(!put(&5000), "a disk that has failed once stays failed");
    drop(disk);

    let disk = open();
    assert!((0..confirmed).all(|number| disk.get(&number.to_string()).is_some()));
    disk.put("room", b"again").unwrap();
}
