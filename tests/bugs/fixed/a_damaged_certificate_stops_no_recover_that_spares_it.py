"""`recover --gone` goes on though the certificate that it would leave alone is damaged. CONTROL=1 damages none."""

from operator_lab import *

lab = Lab(3, 'credentials = "credentials"')
lab.write_file(range(4))
assert lab.run("credentials")[0] == 0
if not CONTROL:
    (TMP / "credentials/node3.pem").write_text("damaged")
code, output = lab.run("recover", "--gone", 3)
assert code == 0 and "machine remove 3" in output, output
