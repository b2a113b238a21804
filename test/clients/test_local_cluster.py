"""Check the port reservations on which parallel checks rely."""

import socket
import unittest

from local_cluster import CLUSTER_PORT_COUNT, reserve_base_port


class PortReservationTest(unittest.TestCase):
    def test_clusters_that_have_not_started_get_disjoint_ports(self):
        with reserve_base_port() as first_port, reserve_base_port() as second_port:
            self.assertGreaterEqual(abs(first_port - second_port), CLUSTER_PORT_COUNT)

    def test_reservation_excludes_go_tests_and_admits_nodes(self):
        with reserve_base_port() as base_port:
            address = ("127.0.0.1", base_port + CLUSTER_PORT_COUNT - 1)
            with socket.socket(type=socket.SOCK_DGRAM) as reservation, self.assertRaises(OSError):
                reservation.bind(address)
            socket.create_server(address).close()
