from draftcell.lab.cluster.certificates import local_tls

__all__ = ["local_tls"]
