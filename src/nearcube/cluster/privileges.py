"""Giving up root before any user's model can run."""

import os
import pwd
import sys
from pathlib import Path

from nearcube.cluster.configuration import Machine
from nearcube.errors import InvalidRequestError
from nearcube.service.files import create_private_directory


def switch_user(machine: Machine, data_directory: Path) -> None:
    """As root, become `machine.user` and give it an unused `data_directory`; or require `allow_root`."""
    if os.geteuid() != 0:
        return
    try:
        account = pwd.getpwnam(machine.user) if machine.user else None
    except KeyError:
        raise InvalidRequestError(f"The configured user {machine.user!r} does not exist") from None
    if account is None or account.pw_uid == 0:
        if machine.allow_root:
            return
        raise InvalidRequestError(
            "Refusing to run users' models as root. Run this command as an unprivileged user, or set"
            ' user = "NAME" or allow_root = true under [defaults] in the configuration'
        )
    data_directory.parent.mkdir(parents=True, exist_ok=True)
    create_private_directory(data_directory)
    if set(os.listdir(data_directory)) <= {"lost+found"}:
        os.chown(data_directory, account.pw_uid, account.pw_gid, follow_symlinks=False)
    os.initgroups(account.pw_name, account.pw_gid)
    os.setgid(account.pw_gid)
    os.setuid(account.pw_uid)
    os.environ.update(
        HOME=str(data_directory),
        XDG_CACHE_HOME=str(data_directory / "cache"),
        USER=account.pw_name,
        LOGNAME=account.pw_name,
    )
    for path, mode in ((data_directory, os.W_OK), (sys.executable, os.X_OK), (__file__, os.R_OK)):
        if not os.access(path, mode):
            raise InvalidRequestError(f"The configured user {account.pw_name!r} lacks access to {path}")
