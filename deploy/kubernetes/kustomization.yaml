# docs/operations.md says what to create first.

resources: [storage.yaml, nodes.yaml]
images:
  - { name: baton, newName: registry.example/baton, newTag: latest }
