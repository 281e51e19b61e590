from draftcell.lab.certificates import local_tls

__all__ = ["local_tls"]
