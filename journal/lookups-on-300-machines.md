# Lookups on 300 machines
