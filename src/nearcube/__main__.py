"""`python -m nearcube` runs the command line."""

from nearcube.cli.main import main

if __name__ == "__main__":
    main()
