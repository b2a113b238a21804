"""Run examples/kafka against a real broker while the consumer, ingest, the broker and nodes are killed."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from local_cluster import BINARY_PATH, COMMAND_TIMEOUT_SECONDS, REPOSITORY_ROOT, reserve_base_port, run_cluster

JAVA_COMMAND = ["java", "-Xmx512m", "-cp", f"{REPOSITORY_ROOT}/bin/tools/kafka/*"]
TOPIC, GROUP, PARTITION_COUNT = "pages", "cutwater", 3
TARGET_URL = "https://target.example/"
PAGES_PER_KILL = 20_000


class KafkaTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        port = self.enterContext(reserve_base_port())
        self.brokers, self.broker_settings = f"127.0.0.1:{port}", directory / "server.properties"
        self.broker_settings.write_text(
            f"""process.roles=broker,controller
            node.id=1
            controller.quorum.voters=1@127.0.0.1:{port + 1}
            listeners=PLAINTEXT://{self.brokers},CONTROLLER://127.0.0.1:{port + 1}
            controller.listener.names=CONTROLLER
            log.dirs={directory}/log
            num.partitions={PARTITION_COUNT}
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            group.initial.rebalance.delay.ms=0"""
        )
        format_arguments = ["kafka.tools.StorageTool", "format", "-t", "Y3V0d2F0ZXItdGVzdC0wMQ", "-c", self.broker_settings]
        subprocess.run(JAVA_COMMAND + format_arguments, check=True, capture_output=True)
        self.start_broker()
        self.cluster = self.enterContext(run_cluster())
        settings = {"bootstrap.servers": self.brokers, "log_level": 0}
        self.producer, self.offset_reader = Producer(settings | {"enable.idempotence": True}), Consumer(settings | {"group.id": GROUP})
        self.addCleanup(self.offset_reader.close)
        self.page_count = self.message_count = 0
        self.start_consumer()

    def start_process(self, command: list) -> subprocess.Popen:
        process = self.enterContext(subprocess.Popen(command, env=os.environ | {"PATH": f"{BINARY_PATH.parent}:{os.environ['PATH']}"}))
        self.addCleanup(process.kill)
        return process

    def start_broker(self) -> None:
        self.broker = self.start_process([*JAVA_COMMAND, "kafka.Kafka", self.broker_settings])

    def start_consumer(self) -> None:
        script = REPOSITORY_ROOT / "examples/kafka/ingest_topic.py"
        flags = ["--brokers", self.brokers, "--topic", TOPIC, "--endpoint", self.cluster.endpoint]
        # The first message creates the topic. None of these may shift the count of records.
        self.produce_messages([b"WARC/1.1", b"", None, b" \n"])
        self.consumer = self.start_process([sys.executable, script, *flags])

    def produce_messages(self, values: list) -> None:
        for value in values:
            self.producer.produce(TOPIC, value, partition=self.message_count % PARTITION_COUNT)
            self.message_count += 1
        self.assertEqual(0, self.producer.flush(COMMAND_TIMEOUT_SECONDS))

    def produce_pages(self) -> None:
        urls = [f"https://example.com/{self.page_count + index}" for index in range(PAGES_PER_KILL)]
        pages = [{"url": url, "fetched_at": "2020-01-01T00:00:00Z", "links": [TARGET_URL]} for url in urls]
        self.produce_messages([json.dumps(page, indent=1).encode() for page in pages])
        self.page_count += len(pages)

    def count_committed_messages(self) -> int:
        partitions = [TopicPartition(TOPIC, index) for index in range(PARTITION_COUNT)]
        return sum(max(partition.offset, 0) for partition in self.offset_reader.committed(partitions, COMMAND_TIMEOUT_SECONDS))

    def check_all_pages_arrive(self) -> None:
        deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
        while True:
            with contextlib.suppress(KafkaException):
                if self.count_committed_messages() == self.message_count:
                    break
            self.assertLess(time.monotonic(), deadline)
            self.assertIsNone(self.consumer.poll())
            time.sleep(0.1)
        self.cluster.run_command("wait")
        self.assertEqual(self.page_count, self.cluster.run_command("count", TARGET_URL)["count"])

    def get_node_pid(self, role: str) -> int:
        return next(node["pid"] for node in json.loads(self.cluster.manifest_path.read_text())["processes"] if node["role"] == role)

    def test_no_page_is_lost_through_kills(self) -> None:
        self.produce_pages()
        self.check_all_pages_arrive()
        for victim in ["consumer", "ingest", "broker", "store"]:
            with self.subTest(victim):
                # While the gateway is paused, the pipe and ingest fill with pages that are not committed.
                gateway_pid, committed_count = self.get_node_pid("gateway"), self.message_count
                os.kill(gateway_pid, signal.SIGSTOP)
                try:
                    self.produce_pages()
                    time.sleep(2)
                    self.assertEqual(committed_count, self.count_committed_messages())
                    self.restart_process(victim)
                finally:
                    os.kill(gateway_pid, signal.SIGKILL)
                self.check_all_pages_arrive()
        self.consumer.terminate()
        self.assertEqual(0, self.consumer.wait(COMMAND_TIMEOUT_SECONDS))
        self.cluster.run_command("verify")

    def restart_process(self, victim: str) -> None:
        if victim == "store":
            os.kill(self.get_node_pid(victim), signal.SIGKILL)
        elif victim == "broker":
            self.broker.kill()
            self.broker.wait()
            self.start_broker()
        else:
            ingest_pid = int(subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(self.consumer.pid)]))
            if victim == "consumer":
                self.consumer.kill()
            os.kill(ingest_pid, signal.SIGKILL)
            self.assertNotEqual(0, self.consumer.wait(COMMAND_TIMEOUT_SECONDS))
            self.start_consumer()
