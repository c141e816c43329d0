"""A crowd whose TLS handshakes take longer than a request may gets in at its first try."""

import asyncio
import resource
import ssl
import subprocess

from calling import WithGateway

TIMEOUT = 5  # Seconds, for a handshake and its first request.


class Crowd(WithGateway):
    def test_no_signature_is_wasted(self):
        subprocess.run(
            "openssl req -x509 -newkey rsa:4096 -nodes -subj /CN=t -keyout tls.key -out tls.pem "
            "&& openssl speed -mr -seconds 1 rsa4096 >speed",
            shell=True,
            cwd=self.folder,
            check=True,
            capture_output=True,
        )
        per_second = float((self.folder / "speed").read_text().split("+F2:")[1].split(":")[2])
        count = int(1.5 * TIMEOUT * per_second)
        resource.setrlimit(
            resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2
        )
        _, call = self.start_gateway(
            "--threads=1",
            f"--certificate={self.folder}/tls.pem",
            f"--certificate-key={self.folder}/tls.key",
        )
        tls = ssl.create_default_context(cafile=self.folder / "tls.pem")

        async def visit():
            reader, writer = await asyncio.open_connection(
                *call.address, ssl=tls, server_hostname="t", ssl_handshake_timeout=240
            )
            writer.write(b"GET /healthz HTTP/1.1\r\n\r\n")
            status = await reader.readline()
            writer.transport.abort()
            return status

        async def visit_together():
            visits = []
            for _ in range(count):  # One at a time, so that this process keeps up with the answers.
                visits.append(asyncio.create_task(visit()))
                await asyncio.sleep(0)
            return await asyncio.gather(*visits, return_exceptions=True)

        self.assertEqual(asyncio.run(visit_together()).count(b"HTTP/1.1 200 OK\r\n"), count)
