# Sets up every server of the fleet file, and applies its settings. It can be run again, and restarts no server.
#   DRAFTCELL_FLEET=/path/to/fleet.toml ansible-playbook -i deploy/inventory.py deploy/install.yml --forks 50
# Add `--limit north,localhost` for one server, and `-e extras=models` for a real model.

- name: Check the settings, and build the package
  hosts: localhost
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - name: Find the servers
      ansible.builtin.assert:
        that: groups.servers is defined
        fail_msg: The fleet file was not read. See the inventory's warning above.
        quiet: true
      tags: always
    - name: Build the package
      ansible.builtin.command:
        argv: [python3, -m, pip, wheel, --no-deps, --wheel-dir, "{{ playbook_dir }}/../dist", "{{ playbook_dir }}/.."]
      changed_when: false
      tags: program
    - name: Ask for its version
      ansible.builtin.command: draftcell --version
      register: version
      changed_when: false
      tags: program
    - name: Ask which releases are running
      ansible.builtin.command: draftcell status --json
      register: overview
      changed_when: false
      failed_when: false # as when no server has started yet
      tags: program

- name: Set up the servers
  hosts: servers
  gather_facts: false
  become: true
  vars:
    extras: guess
    python: python3 # a distribution's is built with profile-guided optimisation, and pyenv's is not
    root: "" # for a trial in a folder
    service_group: draftcell
    opt: "{{ root }}/opt/draftcell"
    etc: "{{ root }}/etc/draftcell"
    # A process that crashes before an upgrade's restart must come back as it was, so each release has its own folder.
    release: "{{ opt }}/releases/{{ hostvars.localhost.version.stdout }}"
    wheel: "draftcell-{{ hostvars.localhost.version.stdout }}-py3-none-any.whl"
    # Once any server runs this release, no older one can start. So a server that missed the upgrade must switch.
    upgraded: >-
      {{ ('"release": "' ~ hostvars.localhost.version.stdout ~ '"') in hostvars.localhost.overview.stdout }}
  tasks:
    - name: Add the user
      ansible.builtin.user:
        name: draftcell
        system: true
        home: /var/lib/draftcell
        create_home: false
        shell: /usr/sbin/nologin
      tags: system

    - name: Install the program
      tags: program
      block:
        - name: Copy the package and its pinned versions
          ansible.builtin.copy:
            src: "{{ playbook_dir }}/../{{ item }}"
            dest: "{{ release }}/"
            mode: "0644"
            directory_mode: "0755"
          loop: ["dist/{{ wheel }}", constraints.txt]
          register: package
        - name: Begin with the packages of the release in use, among which may be plug-ins
          ansible.builtin.shell:
            chdir: "{{ release }}"
            creates: "{{ release }}/begun"
            cmd: >-
              umask 022 && {{ python | quote }} -m venv . && used=$(dirname "$(realpath -m ../../bin/draftcell)")/../lib
              && { test ! -d "$used" || cp -a "$used/." lib; } && touch begun
        # Ansible's own module for pip needs a library that a fresh server may lack.
        - name: Install them, also over another build of the same version
          ansible.builtin.shell:
            chdir: "{{ release }}"
            cmd: >-
              umask 022 && { {% if package is not changed %} test -x bin/draftcell || {% endif %}
              bin/pip install --force-reinstall --no-deps {{ wheel }}; }
              && bin/pip install -c constraints.txt {{ (wheel ~ '[' ~ extras ~ ']') | quote }}
          register: pip
          changed_when: "'Successfully installed' in pip.stdout"
        - name: Name it as the next program, and as the one in use if there is none or the fleet runs it
          ansible.builtin.shell:
            chdir: "{{ opt }}"
            cmd: >-
              umask 022 && mkdir -p bin && ln -sf {{ release | quote }}/bin/draftcell next
              && { {% if not upgraded | bool %} test -e bin/draftcell || {% endif %} ln -Pf next bin/draftcell; }
          changed_when: false

    - name: Make the folders
      ansible.builtin.file:
        path: "{{ etc }}/{{ item }}"
        state: directory
        group: "{{ service_group }}"
        mode: "0750"
      loop: "{{ ([''] + files | map('dirname') | list) | unique }}"
    - name: Copy the files that the settings name
      ansible.builtin.copy:
        src: "{{ item.value }}"
        dest: "{{ etc }}/{{ item.key }}"
        group: "{{ service_group }}"
        mode: "0640"
      loop: "{{ files | dict2items }}"
      diff: false
    - name: Say where the record store and the credentials are
      ansible.builtin.copy:
        content: "{{ credentials }}"
        dest: "{{ etc }}/fleet.toml"
        group: "{{ service_group }}"
        mode: "0640"

    - name: Run it under systemd
      tags: system
      block:
        - name: Copy the unit
          ansible.builtin.copy:
            src: draftcell@.service
            dest: /etc/systemd/system/
            mode: "0644"
          register: unit
        - name: Start it, now and at each boot
          ansible.builtin.systemd_service:
            name: "draftcell@{{ inventory_hostname }}"
            daemon_reload: "{{ unit is changed }}"
            enabled: true
            state: started

- name: Apply the settings
  hosts: localhost
  gather_facts: false
  tags: apply
  tasks:
    - name: Apply them
      ansible.builtin.command: draftcell apply
      register: applied
      failed_when: applied.rc not in (0, 3)
      changed_when: not applied.stdout.startswith('no change')
    - name: Show what it said
      ansible.builtin.debug:
        msg: "{{ applied.stdout_lines + applied.stderr_lines }}"
    # `apply` succeeds once its edition is in force, even if a key that was withdrawn still works.
    - name: Make sure that every server has read its files and the identity provider's keys again
      ansible.builtin.command: draftcell reload
      register: reloaded
      failed_when: reloaded.rc not in (0, 3)
      changed_when: false

- name: Set up the stations' gateways, for mobile apps
  hosts: gateways
  gather_facts: false
  become: true
  vars:
    root: ""
    service_group: draftcell
    folder: "{{ root }}/etc/draftcell/gateway"
    gateway_port: 8000
  tasks:
    - name: Copy its certificate and its keys
      ansible.builtin.copy:
        src: "{{ item }}"
        dest: "{{ folder }}/"
        group: "{{ service_group }}"
        mode: "0640"
        directory_mode: "0750"
      loop: "{{ gateway_files }}"
      diff: false
      register: keys
    - name: Say where its server is, and where to listen
      ansible.builtin.copy:
        content: |
          SERVER_URL={{ phone_url }}
          GATEWAY_PORT={{ gateway_port | int }}
        dest: "{{ folder }}/settings.env"
        group: "{{ service_group }}"
        mode: "0640"
      register: settings

    - name: Run it under systemd
      tags: system
      block:
        - name: Copy the unit
          ansible.builtin.copy:
            src: draftcell-gateway.service
            dest: /etc/systemd/system/
            mode: "0644"
          register: unit
        - name: Start it, or restart it if any of that has changed, since it reads them only as it starts
          ansible.builtin.systemd_service:
            name: draftcell-gateway
            daemon_reload: "{{ unit is changed }}"
            enabled: true
            state: "{{ 'restarted' if keys is changed or settings is changed or unit is changed else 'started' }}"
