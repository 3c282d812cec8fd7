"""`credentials --renew_admin` works though the first node's certificate is missing, and the second's is cut short."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
folder = shutil.copytree(TMP / "credentials", TMP / "operator/credentials")
lab.file = shutil.copy(lab.file, folder.parent)
(folder / "node0.pem").unlink()
os.truncate(folder / "node1.pem", (folder / "node1.pem").stat().st_size - 100)
old = (folder / "client.pem").read_bytes()

code, output = lab.run("credentials", "--renew_admin")
assert code == 0 and (folder / "client.pem").read_bytes() != old, output
assert lab.serve(120)
