/* Preloaded into servers by unsynced.py. Each sync of a path that begins with $UNSYNCED_PREFIX leaves what it made
   durable in $UNSYNCED_PLATTER: a file's bytes, or a folder's names. */
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* A deleted file's inode is soon used again, so its time of birth is part of its identity. */
int identify(int folder, const char *name, char identity[NAME_MAX]) {
    struct statx found = {0};
    if (statx(folder, name, AT_EMPTY_PATH, STATX_TYPE | STATX_INO | STATX_BTIME, &found)) return 0;
    return snprintf(identity, NAME_MAX, "%s-%llu-%lld.%u", S_ISDIR(found.stx_mode) ? "folder" : "file", found.stx_ino,
                    found.stx_btime.tv_sec, found.stx_btime.tv_nsec);
}

static void list(int folder, int to) {
    char identity[NAME_MAX];
    DIR *entries = fdopendir(dup(folder));
    for (struct dirent *entry; (entry = readdir(entries));)
        if (strcmp(entry->d_name, ".") && strcmp(entry->d_name, "..") && identify(folder, entry->d_name, identity))
            dprintf(to, "%s %s\n", identity, entry->d_name);
    closedir(entries);
}

static int make_durable(int file, long call) {
    const char *prefix = getenv("UNSYNCED_PREFIX"), *platter = getenv("UNSYNCED_PLATTER");
    char link[NAME_MAX], identity[NAME_MAX], path[PATH_MAX] = {0}, draft[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, prefix, strlen(prefix))) return syscall(call, file);
    snprintf(draft, sizeof draft, "%s/draft-%d", platter, gettid());
    int from = open(link, O_RDONLY | O_CLOEXEC), to = open(draft, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (from < 0 || to < 0 || !identify(file, "", identity)) abort();
    if (!strncmp(identity, "folder", strlen("folder"))) list(from, to);
    else while (sendfile(to, from, NULL, 1 << 24) > 0) continue;
    close(from);
    close(to);
    snprintf(path, sizeof path, "%s/%s", platter, identity);
    return rename(draft, path);
}

int fsync(int file) { return make_durable(file, SYS_fsync); }

int fdatasync(int file) { return make_durable(file, SYS_fdatasync); }
