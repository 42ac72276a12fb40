from cellmesh.cli.main import main

main()
