use super::*;

const REFERENCE: &str = include_str!("../../../../docs/configuration.md");

fn examples() -> Vec<&'static str> {
    REFERENCE.split("```toml\n").skip(1).map(|rest| rest.split("```").next().unwrap()).collect()
}

fn error(text: &str) -> String {
    format!("{:#}", Config::parse(text).unwrap_err())
}

#[test]
fn the_reference_lists_every_setting_and_no_other() {
    // The parser answers an unknown key with all the known ones.
    let message = error("no_such_key = 1");
    let mut known: Vec<&str> = message.split('`').skip(3).step_by(2).collect();
    let mut listed: Vec<&str> =
        REFERENCE.lines().filter_map(|line| line.strip_prefix("| `")?.split('`').next()).collect();
    known.sort_unstable();
    listed.sort_unstable();
    assert!(known.contains(&"shards"));
    assert_eq!(listed, known);
}

#[test]
fn the_first_examples_are_a_lone_node_and_a_cluster() {
    let [lone, cluster] = [0, 1].map(|at| Config::parse(examples()[at]).unwrap());
    assert_eq!((lone.bootstrap_id(), lone.regions.len()), (Some(0), 1));
    assert_eq!((cluster.bootstrap_id(), cluster.region()), (Some(2), 2));
}

#[test]
fn mistakes_are_named() {
    let cluster = examples()[1];
    for (text, expected) in [
        (cluster.replacen("eu-1", "eu-2", 1), "set its `region`"),
        (cluster.replacen(", \"eu\"]", "]", 1), "1, 3, 5 or 7"),
        (
            cluster.replacen("region = \"eu\"", "region = \"us-west\"", 1),
            "entry 3 of `regions` has no node",
        ),
        (cluster.replacen("9006", "9007", 1), "127.0.0.1:9007 appears twice"),
        (cluster.replacen(":9006", "", 1), "host:port"),
        (format!("{cluster}leader_regions = \"eu,mars\""), "names \"mars\""),
        (format!("{cluster}shards = 0"), "`shards` is 0"),
        (format!("{cluster}write_path = \"fast\""), "line 13: unknown variant `fast`"),
        ("name = \"a\"".into(), "`data_dir` is missing"),
    ] {
        assert!(error(&text).contains(expected), "{}", error(&text));
    }
}

#[test]
fn bootstrap_nodes_on_one_host_divide_it() {
    let resources = |text: &str| Resources::new(&Config::parse(text).unwrap(), 24, 48 << 30);
    let shared = resources(examples()[1]);
    let alone = resources(&examples()[1].replace("127.0.0.1:9008\" }", "10.0.0.3:9001\" }"));
    assert_eq!((shared.workers, shared.memory_bytes), (6, 8 << 30));
    assert_eq!((alone.workers, alone.memory_bytes), (12, 24 << 30));
}

/// The smallest budgets are left out, since each bound has a least size.
#[test]
fn a_nodes_bounds_add_up_to_its_budget_however_many_shards_it_comes_to_hold() {
    for (machine_gb, hosted) in
        [8, 32, 64, 512].into_iter().flat_map(|gb| [2, 8, 64].map(|hosted| (gb, hosted)))
    {
        let text =
            format!("name = 'a'\ndata_dir = 'a'\nshards = 8\nmemory_mb = {}", machine_gb << 9);
        let config = Config::parse(&text).unwrap();
        let resources = Resources::new(&config, 8, machine_gb << 30);
        let replica = config.replica_settings(&resources);
        let shard = resources.replicas.divided_among(hosted);
        let bounds = [
            resources.disk.memory_bytes,
            resources.own_shards * replica.cache_bytes,
            hosted * (2 * shard.tail_bytes + shard.witness_bytes + shard.token_index_bytes),
            resources.inbox_bytes,
            config.nodes.len() * resources.queues.other_bytes,
            usize::from(config.shards()) * config.client_settings(&resources).max_pending_bytes,
            config.gateway_limits(&resources).buffer_bytes,
            resources.refusals_bytes,
            resources::FIXED_BYTES,
        ];
        let sum: usize = bounds.iter().sum();
        assert!(sum <= resources.memory_bytes, "{machine_gb} GB, {hosted} shards: {bounds:?}");
    }
}

#[test]
fn more_nodes_do_not_narrow_a_shards_window_of_entries() {
    let window_bytes = |nodes: usize| {
        let node =
            |n| format!("{{ name = 'n{n}', region = 'r{}', peer = '10.0.0.{n}:1' }},", n % 5);
        let text = format!(
            "name = 'n0'\ndata_dir = 'a'\nshards = {}\nallow_no_password = true\n\
             regions = ['r0', 'r1', 'r2', 'r3', 'r4']\nnodes = [{}]",
            nodes / 5 * 8,
            (0..nodes).map(node).collect::<String>()
        );
        let config = Config::parse(&text).unwrap();
        config.replica_settings(&Resources::new(&config, 8, 4 << 30)).in_flight_bytes
    };
    assert_eq!(window_bytes(40), window_bytes(5));
    assert!(window_bytes(40) > 2 << 20);
}

#[test]
fn caches_may_outgrow_the_default_budget_but_not_one_that_was_given() {
    let budget_and_ceiling = |line: &str| {
        let config = Config::parse(&format!("name = 'a'\ndata_dir = 'a'\n{line}")).unwrap();
        let resources = Resources::new(&config, 8, 3000 << 20);
        (resources.memory_bytes >> 20, resources.ceiling_bytes >> 20)
    };
    assert_eq!(budget_and_ceiling(""), (1500, 2500));
    assert_eq!(budget_and_ceiling("memory_mb = 1500"), (1500, 1500));
}

#[test]
fn the_lowest_memory_limit_above_the_process_counts() {
    let limit = |groups, files: &[(&str, &str)]| {
        resources::group_limit_bytes(groups, |wanted| {
            let name = wanted.strip_prefix("/sys/fs/cgroup").unwrap();
            files.iter().find(|(file, _)| name == *file).map(|(_, text)| format!("{text}\n"))
        })
    };
    let in_a_pod = [("pod/node/memory.max", "max"), ("pod/memory.max", "5"), ("memory.max", "9")];
    assert_eq!(limit("0::/pod/node", &in_a_pod), Some(5));
    assert_eq!(limit("0::/as/the/host/sees/it", &in_a_pod), Some(9));
    assert_eq!(limit("0::/pod/node", &in_a_pod[..1]), None);
    let throttled = [("node/memory.max", "9"), ("node/memory.high", "4")];
    assert_eq!(limit("0::/node", &throttled), Some(4));
    let first_version = [("memory/slice/memory.limit_in_bytes", "7")];
    assert_eq!(limit("5:cpu:/other\n4:memory:/slice/node", &first_version), Some(7));
}

#[test]
fn the_default_number_of_shards_suits_the_largest_region() {
    let shards = |sizes: [usize; 2]| {
        default_shards(["a", "b"].into_iter().zip(sizes).flat_map(|(name, size)| vec![name; size]))
    };
    assert_eq!([[1, 1], [4, 2], [1, 8], [12, 12]].map(shards), [32, 32, 64, 96]);
}

#[test]
fn cluster_clients_are_told_an_address_that_others_can_reach() {
    let advertised = |lines: &str| {
        let text = format!("name = 'a'\ndata_dir = 'a'\nallow_no_password = true\n{lines}");
        let address = Config::parse(&text).unwrap().redis_address("[fd00::7]:9001");
        (address.host, address.port)
    };
    assert_eq!(advertised("resp_listen = '10.0.0.1:7002'"), ("10.0.0.1".into(), 7002));
    assert_eq!(advertised("resp_listen = '0.0.0.0:7002'"), ("fd00::7".into(), 7002));
    assert_eq!(advertised("resp_advertise = 'a.example:6379'"), ("a.example".into(), 6379));
}

#[test]
fn a_bootstrap_node_moves_only_once_the_deadline_has_passed() {
    let at = |port: u16| {
        let text = format!(
            "name = 'a'\ndata_dir = 'd'\nregions = ['r']\nbootstrap_before = 5\n\
             nodes = [{{ name = 'a', region = 'r', peer = '127.0.0.1:{port}' }}]"
        );
        Config::parse(&text).unwrap()
    };
    let map = at(1).bootstrap_config().map(7);
    let may_run = |port, wall_ms| at(port).check_unmoved(&map, wall_ms).is_ok();
    assert_eq!([may_run(1, 4999), may_run(2, 4999), may_run(2, 5000)], [true, false, true]);
}
