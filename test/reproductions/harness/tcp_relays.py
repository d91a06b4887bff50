"""A TCP relay for each pair of nodes, which delays or holds their traffic. Each node's cluster file names its relays as the RPC ports of its peers."""

import asyncio
import collections
import functools
import itertools
import threading
import time


class Network:
    def __init__(self, cluster):
        self.cluster, self.loop = cluster, asyncio.new_event_loop()
        self.delay_seconds, self.held_links, self.writers, self.servers = collections.defaultdict(float), set(), [], []
        for source in cluster.nodes:
            text = (cluster.directory / "cluster.toml").read_text().split("[[nodes]]")[0]
            for target in cluster.nodes:
                port = cluster.port + 1 if source == target else cluster.port + 100 + source
                disks = [path.name for path in cluster.get_disks(target)]
                text += f'[[nodes]]\nhost = "{cluster.get_name(target)}"\ndisks = {disks}\ncache_dir = "cache"\ns3_port = {cluster.port}\nrpc_port = {port}\nmetrics_port = {cluster.port + 2}\n'
                if source != target:
                    handler = functools.partial(self.relay_connection, source, target)
                    self.servers.append(
                        self.loop.run_until_complete(asyncio.start_server(handler, cluster.get_name(target), port, limit=1 << 22))
                    )
            cluster.get_path(source, "cluster.toml").write_text(text)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def relay_connection(self, source, target, reader, writer):
        try:
            target_reader, target_writer = await asyncio.open_connection(
                self.cluster.get_name(target), self.cluster.port + 1, limit=1 << 22
            )
        except OSError:
            return writer.transport.abort()
        self.writers += [((source, target), target_writer), ((target, source), writer)]
        await asyncio.gather(
            self.copy_stream((source, target), reader, target_writer), self.copy_stream((target, source), target_reader, writer)
        )

    async def copy_stream(self, link, reader, writer):
        queue = asyncio.Queue()

        async def read_chunks():
            try:
                while chunk := await reader.read(1 << 22):
                    queue.put_nowait((time.monotonic() + self.delay_seconds[link], chunk))
            except OSError:
                pass
            queue.put_nowait((0, b""))

        task = asyncio.create_task(read_chunks())
        while (item := await queue.get())[1] and not writer.is_closing():
            await asyncio.sleep(item[0] - time.monotonic())
            while link in self.held_links and not writer.is_closing():
                await asyncio.sleep(0.005)
            if not writer.is_closing():
                writer.write(item[1])
        writer.close()
        task.cancel()

    def set_delay(self, sources, targets, seconds):
        self.delay_seconds.update({link: seconds for link in itertools.product(sources, targets)})

    def hold_traffic(self, sources, targets):
        self.held_links |= set(itertools.product(sources, targets))

    def release_traffic(self):
        self.held_links = set()

    def reset_connections(self, index):
        """Close the connections of a node, and discard their held data."""

        async def abort_writers():
            for link, writer in self.writers:
                if index in link:
                    writer.transport.abort()

        asyncio.run_coroutine_threadsafe(abort_writers(), self.loop).result()


def wait_for_prepare(cluster, marker, pattern="payloads-*"):
    """Return once every disk has marker, a metadata value, in a file that matches pattern. Inline shards go to the payload log, and mere headers to the journal."""
    deadline = time.monotonic() + 30
    for index in cluster.storage_nodes:
        while not any(marker.encode() in path.read_bytes() for path in cluster.get_disks(index)[0].glob(f"shardwalk-index/{pattern}")):
            assert time.monotonic() < deadline, f"disk {index} has no prepare with {marker=}"
            time.sleep(0.002)
    time.sleep(0.01)
